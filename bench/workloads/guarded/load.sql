-- One call makes a payment. A few payees take most of them.
\set payer random(1, :accounts)
\set payee 1 + permute(random_zipfian(1, :accounts, 1.001) - 1, :accounts, 7)
\set amount random(1, 50000)
SELECT pay(:payer, :payee, :amount, :amount::bigint % 50 = 0);
