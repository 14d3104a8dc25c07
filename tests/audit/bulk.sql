\set low random(1, :rows - 1)
\set high random(:low + 1, :rows)
\startpipeline
BEGIN;
UPDATE bulk SET balance = balance - 7, moves = moves + 1, memo = repeat(md5(memo), 10) WHERE id = :low;
UPDATE bulk SET balance = balance + 7, memo = repeat(md5(memo), 10) WHERE id = :high;
COMMIT;
\endpipeline
