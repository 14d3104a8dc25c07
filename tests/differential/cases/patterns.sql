-- Only ASCII letters have a case, and the vertical tab is white space.
SELECT c ~* '^[a-z]$', c ~* 'k', c ~* 'S', c ~* '^[^a-z]$', c ~* '\w', c ~* '^\W$', c ~* '^.$', c ILIKE 'k' FROM unnest(ARRAY[U&'\212A', U&'\017F', 'K', 's']) c
SELECT c ~ '\s', c ~ '\S', c ~ '[\s]', c ~ '[^\s]', c ~ '[]\s]', c ~ '[^]\S]', c ~ '[[:digit:]\s]', c ~ '\[?\s', c ~ '\\s', c ~ '[x]|\s' FROM unnest(ARRAY[E'\x0b', ' ', 's', ']', '1', '\s']) c
-- An anchor cannot be repeated.
SELECT 'a' ~ '^+'
SELECT 'a' ~ '^*a'
SELECT 'a' ~ 'a$?'
SELECT 'a' ~ '^{2}a'
SELECT 'a' ~ '(^)+a'
SELECT 'a' ~ '\^*a'
SELECT 'a' ~ '[$+^*]?a'
SELECT 'a' ~ '^{a'
