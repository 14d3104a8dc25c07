# Two of the changelog's mending steps fell short

**Found by** the outside check of the operator's tools.

**How it showed.** `UPDATE t SET g = DEFAULT` gave `23505` on a unique generated column. A column's default went on storing a function's old default argument.

**Cause.** Each row's right value was still in the next row. The list of what may have stored an argument left defaults out.

**Fix.** The changelog says to drop the key for the update, and lists defaults.

**Test.** None, since only the changelog changed.

**Cost.** The key is built again.
