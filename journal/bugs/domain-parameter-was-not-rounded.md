# A parameter that was declared as a domain was not rounded

**Found by** the tester of the clients. With a domain over `numeric(12, 2)`, `EXECUTE pay (1.005)` took 1.00 from one account and gave 1.01 to the other.

**Cause.** A parameter's type had no modifier, so its argument was converted to the bare base type. The domain's checks saw that value too.

**Fix.** `EXECUTE` and Bind convert an argument to the domain's base type with its modifier.

**Test.** `tests/differential/test_domain_parameters.py`.

**Cost.** None. Inferred parameters were [fixed later](inferred-domain-was-ignored.md).
