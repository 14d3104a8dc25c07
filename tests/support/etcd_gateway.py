"""A proxy before a local shard's etcd."""

import contextlib
import http.client
import http.server
import ssl
import threading
import tomllib


@contextlib.contextmanager
def etcd_gateway(shard, passes=lambda answer: True):
    """Gives its address. It knows only calls of etcd's API. `passes` may hold or drop an answer."""
    settings = tomllib.loads((shard.dir / "shard.toml").read_text())
    authority, certificate, key = (
        shard.dir / settings[f"etcd_{kind}_file"] for kind in ("ca", "cert", "key")
    )
    outward, inward = ssl.create_default_context(cafile=authority), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    for context in (outward, inward):
        context.load_cert_chain(certificate, key)
    endpoint = "".join(settings["etcd_endpoints"]).removeprefix("https://")

    class Gateway(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            with contextlib.closing(http.client.HTTPSConnection(endpoint, context=outward)) as etcd:
                etcd.request("POST", self.path, self.rfile.read(int(self.headers["Content-Length"])))
                answer = etcd.getresponse()
                body = answer.read()
            if not passes(body):
                return
            self.send_response(answer.status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Gateway) as server:
        server.socket = inward.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"https://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
