-- Cases and classes of characters, and the collations that choose their rule.
SELECT w, lower(w), upper(w), initcap(w) FROM unnest(ARRAY['MÜLLER', 'straße', 'ẞ', 'İıIi', 'ΟΔΥΣΣΕΥΣ ς', 'ǅǆǄ ǆa', 'ȺⱥɐⱯ', 'ÿµ', 'ﬁ ŉ ᾳ', 'ⓐ Ⅷ', '𐐀𐐨', 'élan o''hara-ÉTÉ 1été ٣été', 'გა', '']) w
SELECT w, w ILIKE 'müller', w ILIKE 'M_LL%', w NOT ILIKE '%Ü%', w ILIKE 'ⱥ_', w ILIKE 'i' FROM unnest(ARRAY['MÜLLER', 'Müller', 'MULLER', 'Ⱥx', 'İ']) w
SELECT 'Éa'::char(4) ILIKE 'éA  ', 'É'::varchar ILIKE 'é', 'É%' ILIKE 'é!%' ESCAPE '!', 'É' ILIKE '\é'
SELECT c, c ~* 'é', c ~* '[é]', c ~* '[^é]', c ~* '[à-ÿ]', c ~* '[^À-Þ]', c ~* 'σ', c ~* 'Σ', c ~* 'ς', c ~* 'ǅ', c ~* '[ǅ]', c ~* '[ǅ-ǅ]', c ~* '\é', c ~* '[[:upper:]]', c ~* '[^[:lower:]]' FROM unnest(ARRAY['é', 'É', 'Ÿ', 'σ', 'ς', 'Σ', 'Ǆ', 'ǅ', 'ǆ', '中', '1']) c
SELECT c, c ~ '\w', c ~ '\W', c ~ '[\W]', c ~ '[^\W\d]', c ~ '\s', c ~ '\S', c ~ '\d', c ~ '\D', c ~ '[[:word:]]' FROM unnest(ARRAY['é', '中', '€', '٣', U&'\00A0', U&'\2003', '_', 'a', '€', 'ÿ']) c
SELECT w ~ '^\w{1,255}$', w ~ '^[[:alpha:] -]+$', w ~* '^(?:MÜ|x)l{2}ER$' FROM unnest(ARRAY['Müller', 'Nguyễn Văn', 'a€', 'Müller', repeat('é', 255), repeat('é', 256)]) w
SELECT c ~ '[a-]', c ~ '[-a]', c ~ '[]-a]', c ~ '[--/]', c ~ '[\]\n]', c ~ '[[]', c ~ ']', c ~ '\t|_', c ~ '[%-\-]', c ~ '[\w-]', c ~ '[a^]', c ~ '[a-c-]' FROM unnest(ARRAY['-', 'a', ']', '^', '.', '[', E'\n', E'\t', '_']) c
SELECT 'a' ~ '[a'
SELECT 'a' ~ '[]'
SELECT 'a' ~ '[z-a]'
SELECT 'a' ~ '[a-c-e]'
SELECT 'a' ~ '[\w-a]'
SELECT 'a' ~ '[a-\w]'
SELECT 'a' ~ '[[:letter:]]'
SELECT 'a' ~ '[[:^alpha:]]'
SELECT 'a' ~ '[[:alpha]'
SELECT 'a' ~ 'a\'
SELECT datlocprovider, datlocale, datcollate, datctype, datcollversion FROM pg_database WHERE datname = current_database()
CREATE TABLE cased (id int PRIMARY KEY, name text, code text COLLATE "C", CHECK (upper(name COLLATE "C") <> 'É'))
CREATE UNIQUE INDEX ON cased (lower(name))
CREATE UNIQUE INDEX ON cased (lower(code))
INSERT INTO cased VALUES (1, 'MÜLLER', 'É'), (2, 'é', 'é')
INSERT INTO cased VALUES (3, 'Müller')
INSERT INTO cased VALUES (3, 'É') ON CONFLICT DO NOTHING
SELECT id FROM cased WHERE lower(name) = lower('müLLER')
SELECT id FROM cased WHERE lower(name COLLATE "C") = 'mÜller'
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'cased'::regclass AND contype = 'c'
SELECT attname, attcollation FROM pg_attribute WHERE attrelid = 'cased'::regclass AND attnum > 0 ORDER BY attnum
SELECT lower(code), lower(code COLLATE "default"), lower(name || code), lower((name COLLATE "default") || code), lower((ARRAY[code])[1]), lower(code::varchar(3)), lower(length(code)::text || name) FROM cased ORDER BY id
SELECT name ILIKE code, name ~* code, code ~ '\w', code ~ '\W', initcap(code || 'a'), 'é' ILIKE 'É' COLLATE "C", 'é'::char(1) ILIKE 'É' COLLATE "C" FROM cased ORDER BY id
SELECT lower(coalesce(name, code)), lower(CASE code WHEN 'É' THEN name END), lower(CASE WHEN id > 0 THEN name ELSE code END), lower(nullif(code, '')), lower(nullif(name, code || 'x')), lower(concat(name, code)) FROM cased ORDER BY id
SELECT lower(min(code)), lower(string_agg(name, '' ORDER BY code)), lower((SELECT min(code) FROM cased)), lower((ARRAY(SELECT min(code) FROM cased))[1]) FROM cased
SELECT lower(c), lower(n), lower(w), lower(u) FROM (SELECT code, name COLLATE "C", min(code) OVER (), ARRAY[code] FROM cased) s (c, n, w, a), unnest(a) u ORDER BY c
WITH w AS MATERIALIZED (SELECT name FROM cased UNION SELECT code FROM cased) SELECT lower(name) FROM w ORDER BY name
SELECT lower(column1) FROM (VALUES ('É'), ('Ü' COLLATE "POSIX")) v
SELECT lower(name COLLATE "C") FROM cased GROUP BY lower(name)
SELECT lower('É'::name), 'É'::name ILIKE 'é', lower('É'::name::text), lower('É'::name COLLATE "default")
CREATE VIEW cased_view AS SELECT name, code, lower(name COLLATE "C") AS low FROM cased
SELECT lower(name), lower(code), upper(low || 'é') FROM cased_view ORDER BY name
SELECT attname, attcollation FROM pg_attribute WHERE attrelid = 'cased_view'::regclass ORDER BY attnum
CREATE OR REPLACE VIEW cased_view AS SELECT name, name AS code, code AS low FROM cased
DROP VIEW cased_view
-- Another collation rebuilds the indexes that compute.
ALTER TABLE cased ALTER code TYPE text
ALTER TABLE cased ALTER name TYPE text COLLATE "C"
SELECT id FROM cased WHERE lower(name) = 'mÜller'
INSERT INTO cased VALUES (3, 'Müller')
DROP TABLE cased
SELECT ARRAY['a'] COLLATE "C"
SELECT ARRAY[1] COLLATE "C"
-- Two explicit collations conflict only where they meet.
SELECT a COLLATE "C" = b COLLATE "default" FROM (VALUES ('É', 'é')) v (a, b)
SELECT a COLLATE "C" || b COLLATE "default" FROM (VALUES ('É', 'é')) v (a, b)
SELECT lower(a COLLATE "C") LIKE b COLLATE "default" FROM (VALUES ('É', 'é')) v (a, b)
SELECT a COLLATE "C" ~* b COLLATE "default" FROM (VALUES ('É', 'é')) v (a, b)
SELECT a COLLATE "C" BETWEEN a AND b COLLATE "default" FROM (VALUES ('É', 'é')) v (a, b)
SELECT a COLLATE "C" IN (a, b COLLATE "default") FROM (VALUES ('É', 'é')) v (a, b)
SELECT coalesce(a COLLATE "C", b COLLATE "default") FROM (VALUES ('É', 'é')) v (a, b)
SELECT nullif(a COLLATE "C", b COLLATE "default") FROM (VALUES ('É', 'é')) v (a, b)
SELECT ARRAY[a COLLATE "C", b COLLATE "default"] FROM (VALUES ('É', 'é')) v (a, b)
SELECT replace(a, a COLLATE "C", b COLLATE "default") FROM (VALUES ('É', 'é')) v (a, b)
SELECT (a COLLATE "C" || b COLLATE "default") COLLATE "C" FROM (VALUES ('É', 'é')) v (a, b)
SELECT CASE WHEN a = b THEN a COLLATE "C" ELSE b COLLATE "default" END FROM (VALUES ('É', 'é')) v (a, b)
SELECT CASE WHEN a COLLATE "C" = b THEN b COLLATE "default" END FROM (VALUES ('É', 'é')) v (a, b)
SELECT CASE a COLLATE "C" WHEN b THEN b COLLATE "default" END FROM (VALUES ('É', 'é')) v (a, b)
SELECT CASE a COLLATE "C" WHEN b COLLATE "default" THEN 1 END FROM (VALUES ('É', 'é')) v (a, b)
SELECT (a COLLATE "C", b COLLATE "default") = (a, b) FROM (VALUES ('É', 'é')) v (a, b)
SELECT string_agg(a COLLATE "C", '' ORDER BY b COLLATE "default") FROM (VALUES ('É', 'é')) v (a, b)
SELECT length(a COLLATE "C") = length(b COLLATE "default") FROM (VALUES ('É', 'é')) v (a, b)
SELECT a COLLATE "C" COLLATE "default" = b COLLATE "default" FROM (VALUES ('É', 'é')) v (a, b)
SELECT a COLLATE "C" = (SELECT b COLLATE "default") FROM (VALUES ('É', 'é')) v (a, b)
SELECT a COLLATE "C" IN (SELECT b COLLATE "default") FROM (VALUES ('É', 'é')) v (a, b)
SELECT 'a' COLLATE "C" < 'b' COLLATE "default"
SELECT 'a' COLLATE "C" UNION ALL SELECT 'b' COLLATE "default"
VALUES ('a' COLLATE "C"), ('b' COLLATE "default")
SELECT * FROM (SELECT 'a' COLLATE "C" AS a) v WHERE a = 'a' COLLATE "default"
