# A view read its `regtype` and `regnamespace` literals anew each time

**Found by** the outside check of SQL on 0.4.0. Such a view failed under another `search_path` or after a rename, and gave other rows once another type had the name.

**Cause.** Only literals of `regclass` and of users' types were stored by value.

**Fix.** All literals that name an object are. The view then depends on the type that it names.

**The first version of this fix ended the node,** as the outside check of the fixes showed with `'-'::regtype`. It took the literal's number for a known type. Only a user's type is looked at now.

**Test.** `tests/differential/cases/views.sql`.

**Cost.** None. Views of 0.3.0 keep the text until they are defined again. A schema or a role that only such a literal names can still be dropped; the literal then matches nothing.
