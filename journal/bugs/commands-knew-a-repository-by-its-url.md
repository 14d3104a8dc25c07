# Commands knew a repository only by its URL

**Found by** the outside check of the operator's tools.

**How it showed.** After a move to a new place, the operator's own file still named the old one. `status`, `backup verify` and `restore` vouched for that, without the later payments. And a second repository with the first's bucket name, at another service, was refused as an old copy.

**Cause.** A command looked the nodes' counts up by URL. An unknown URL had no count, so any place passed. Two equal URLs had one count.

**Fix.** A place whose URL the nodes do not have must have the count of their first repository, or with `--second` of their second. So another mount of the same place still passes. Equal URLs are told apart by their endpoints.

**Test.** `test_commands_do_not_vouch_for_a_place_that_the_nodes_have_left` and `test_two_repositories_with_one_url_keep_their_own_counts`.

**Cost.** `node add` refuses a `repo` other than the one that all nodes use, unless `--node-set` gives it (`test_a_new_node_does_not_get_a_repository_that_the_others_do_not_use`).
