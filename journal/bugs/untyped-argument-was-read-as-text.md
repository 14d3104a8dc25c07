# A number was read as text by `concat`, which could end the node

**Found by** following up a generated comparison with PostgreSQL 18, which refused statements that Tideline took.

**How it showed.** With no type from the driver, `SELECT concat($1, 'a'), $1::numeric` ended the node. With `int`, the function got empty text. 0.3.0 has both.

**Cause.** A function of any type leaves its argument untyped, and reads it as text. A later use then gave the parameter a type, and the argument came as a value of that.

**Fix.** Such a use is noted, and any type but text then gets PostgreSQL's `42P08`. It had to come with [binding a row before assigning it](shared-parameter-was-rounded.md), which leaves more uses untyped.

**Tried.** Refusing text too, and `count`, broke statements that PostgreSQL takes: it binds windows later, and `count(DISTINCT $1)` makes text. Planning again with the known types was
rejected, as the function would get a domain's rounded value.

**Test.** `test_a_function_of_any_type_reads_no_number_as_text` in `tests/differential/test_shared_parameters.py`.

**Cost.** `OVER (ORDER BY concat($1))` beside a later `$1::int` then got `42P08`, as we bound windows earlier than PostgreSQL, which answers. 0.3.0 misread that value, so the fix stayed.
That statement works again in 0.6.0. `$1 IS NULL` before a use that gives the type still works, where PostgreSQL refuses it.
