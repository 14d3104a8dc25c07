CREATE EXTENSION IF NOT EXISTS pgcrypto
CREATE EXTENSION IF NOT EXISTS "uuid-ossp"
SELECT a, digest('é', a), public.digest('\x00'::bytea, a), hmac('text', 'key', a), hmac(''::bytea, '', a) FROM unnest('{md5,SHA1,sha224,sha256,sha384,sha512,sha3-256}'::text[]) a
SELECT digest('a', 'none')
SELECT sha224('a'), sha384(''), sha512('a'), digest(NULL::text, 'md5')
SELECT uuid_generate_v5(uuid_ns_dns(), 'ledger.test'), uuid_generate_v3(uuid_ns_url(), ''), uuid_ns_oid(), uuid_ns_x500(), uuid_nil(), substr(public.uuid_generate_v4()::text, 15, 1)
SELECT n, e, decode(e, 'base64') FROM unnest('{0,1,2,3,56,57,58,113,114}'::int[]) n, encode(substr(sha512('a') || sha512('b'), 1, n), 'base64') e
SELECT decode(E' YQ\n== ', 'BASE64'), decode('YQ==YWJj', 'base64'), encode('\x005c7f80ff41', 'escape'), decode('a\\\001', 'escape')
SELECT decode('YQ', 'base64')
SELECT decode('Y===', 'base64')
SELECT decode('YQ-_', 'base64')
SELECT decode('\x41', 'escape')
SELECT convert_to('é', 'UTF8'), convert_from('\xc3a9', 'utf-8')
SELECT convert_from('\xc3', 'UTF8')
SELECT get_byte('\x01ff', 1), set_byte('\x0102', 0, 511), get_bit('\x0102'::bytea, 9), set_bit('\x0102'::bytea, 0, 0), set_bit('\x0102'::bytea, 15, 1), bit_count('\x03ff'::bytea)
SELECT get_byte('\x01', 1)
SELECT set_bit('\x01'::bytea, -1, 1)
SELECT set_bit('\x01'::bytea, 0, 2)
CREATE TABLE digested (id uuid DEFAULT uuid_generate_v4(), body text CHECK (length(digest(body, 'sha1')) = 20))
CREATE UNIQUE INDEX ON digested (digest(body, 'sha256'))
INSERT INTO digested (body) VALUES ('a'), ('a')
SELECT extname, extversion FROM pg_extension WHERE extname <> 'plpgsql' ORDER BY 1
DROP TABLE digested
SELECT int2send((-2)::int2), int4send(1::int2), int8send(258), uuid_send('00112233-4455-6677-8899-aabbccddeeff')
