-- A bound in a regular expression is never read as text.
SELECT '1234' ~ '^\d{04}$', '1234' ~ '^\d{01,004}$', '1234' ~ '^\d{02,}$', regexp_replace('4111111111111111', '\d{06}', '******')
SELECT '1234' ~ '^\d{1, 4}$'
SELECT '1234' ~ '\d{4'
SELECT '1234' ~ '\d{4,'
SELECT '1234' ~ '\d{4x}'
SELECT '1234' ~ '\d{4,1}'
SELECT '1234' ~ '\d{1001}'
SELECT '1234' ~ '\d{99999999999}'
SELECT '1234' ~ '{1}'
SELECT 'a{,3}' ~ '^a{,3}$', 'a{x}' ~ '^a{x}$', 'a{' ~ 'a{', 'a{1}' ~ '^a\{1}$'
