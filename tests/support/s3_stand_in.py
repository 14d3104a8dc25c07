"""An S3 on loopback that is as slow, as full or as busy as it is told to be, and keeps objects in memory.

python3 s3_stand_in.py PORT SECONDS_A_REQUEST MEGABYTES_A_SECOND_A_CONNECTION
"""

import collections
import contextlib
import http.server
import re
import sys
import threading
import time
import urllib.parse
from xml.sax.saxutils import escape

PAGE = 1000
IMAGINED_BYTES = 1 << 20  # An empty chunk would count as damaged.


class Objects(dict):
    def copy_within(self, source, key):
        found = self.get(source)
        return found and self.setdefault(key, found)


class StandIn(http.server.ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, port=0, latency_s=0.0, bytes_a_second=float("inf")):
        super().__init__(("127.0.0.1", port), Handler)
        self.latency_s = self.listing_latency_s = latency_s
        self.bytes_a_second = bytes_a_second
        self.objects = Objects()
        self.imagined = None  # Gives more objects: names_in(folder), and contents_of(key).
        self.requests = collections.Counter()
        self.busy_until = 0.0
        self.full = False
        self.may_delete = True
        self.closed_prefix = None  # Nothing may be put there.
        self.access_key = None  # Any, if none is set.
        self.hosts = set()

    def __enter__(self):
        threading.Thread(target=self.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def handle_error(self, *_):
        """Clients may hang up at any time."""

    def names_in(self, prefix):
        """Sorted; those of folders end with a slash."""
        rests = (key[len(prefix) :].partition("/") for key in list(self.objects) if key.startswith(prefix))
        names = {name + slash for name, slash, _ in rests}
        return sorted(names.union(self.imagined.names_in(prefix) if self.imagined else ()))


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def handle_any(self):
        began, server = time.monotonic(), self.server
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        url = urllib.parse.urlparse(self.path)
        query = dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True))
        server.hosts.add(host := self.headers["Host"].partition(":")[0])
        key = urllib.parse.unquote(url.path).split("/", 1 if host.endswith(".localhost") else 2)[-1]
        kind = "LIST" if "list-type" in query else self.command
        server.requests[kind] += 1
        status, reply = self.refusal(kind, key) or self.answer(kind, key, query, body)
        takes = server.listing_latency_s if kind == "LIST" else server.latency_s
        takes += (len(body) + len(reply)) / server.bytes_a_second
        time.sleep(max(0, began + takes - time.monotonic()))
        self.send_response(status)
        self.send_header("Content-Length", len(reply))
        if status == 200 and kind in ("GET", "PUT"):
            self.send_header("ETag", '"tag"')
        if status == 200 and "response-content-type" in query:
            self.send_header("Content-Type", query["response-content-type"])
        if status == 200 and "x-amz-checksum-crc32c" in self.headers:
            self.send_header("x-amz-checksum-crc32c", self.headers["x-amz-checksum-crc32c"])
        self.end_headers()
        self.wfile.write(reply)

    do_GET = do_PUT = do_POST = do_DELETE = handle_any

    def refusal(self, kind, key):
        server = self.server
        if time.monotonic() < server.busy_until:
            return error(503, "SlowDown")
        if server.access_key and f"Credential={server.access_key}/" not in self.headers["Authorization"]:
            return error(400, "ExpiredToken")
        if kind in ("DELETE", "POST") and not server.may_delete:
            return error(403, "AccessDenied")
        if kind == "PUT" and server.closed_prefix and key.startswith(server.closed_prefix):
            return error(403, "AccessDenied")
        return error(403, "QuotaExceeded") if kind == "PUT" and server.full else None

    def answer(self, kind, key, query, body):
        server = self.server
        if kind == "LIST":
            return 200, self.listing(query["prefix"], int(query.get("continuation-token", 0))).encode()
        if "uploads" in query:
            return 200, b"<ListMultipartUploadsResult/>"
        if kind == "GET":
            found = server.objects.get(key) or (server.imagined and server.imagined.contents_of(key))
            return (200, found) if found else error(404, "NoSuchKey", key)
        if source := self.headers["x-amz-copy-source"]:
            copied = server.objects.copy_within(urllib.parse.unquote(source).split("/", 2)[-1], key)
            return (200, b"<CopyObjectResult/>") if copied else error(404, "NoSuchKey", source)
        if kind == "PUT":
            stored = server.objects.setdefault(key, body)
            return (200, b"") if stored is body else error(412, "PreconditionFailed")
        keys = re.findall("<Key>(.*?)</Key>", body.decode()) if kind == "POST" else [key]
        for each in keys:
            server.objects.pop(each, None)
        if kind == "DELETE":
            return 204, b""
        deleted = "".join(f"<Deleted><Key>{each}</Key></Deleted>" for each in keys)
        return 200, f"<DeleteResult>{deleted}</DeleteResult>".encode()

    def listing(self, prefix, first):
        names = self.server.names_in(prefix)
        entries = [f"<IsTruncated>{str(first + PAGE < len(names)).lower()}</IsTruncated>"]
        entries.append(f"<NextContinuationToken>{first + PAGE}</NextContinuationToken>")
        for name in names[first : first + PAGE]:
            stored = self.server.objects.get(prefix + name)
            key, size = escape(prefix + name), IMAGINED_BYTES if stored is None else len(stored)
            if name.endswith("/"):
                entries.append(f"<CommonPrefixes><Prefix>{key}</Prefix></CommonPrefixes>")
            else:
                entries.append(f"<Contents><Key>{key}</Key><Size>{size}</Size></Contents>")
        return f"<ListBucketResult>{''.join(entries)}</ListBucketResult>"


def error(status, code, key=""):
    return status, f"<Error><Code>{code}</Code><Key>{escape(key)}</Key></Error>".encode()


if __name__ == "__main__":
    port, latency, megabytes = map(float, sys.argv[1:])
    with contextlib.suppress(KeyboardInterrupt):
        StandIn(int(port), latency, megabytes * 1e6).serve_forever()
