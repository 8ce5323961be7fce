# The console ranked customers without logging it

**Found by** an outside check, by a model that wrote none of the code.

**How it showed.** Behind a login proxy, `api/report/links?link=a>b&by%3Dclient` ranked a link's customers and left no `look-up` line.

**Cause.** The query was read twice. The log's reader compared parameters' names, while the handler passed them to clap, which splits `--by=client` again.

**Fix.** The middleware only names the user. Each handler that answers with subscribers' addresses logs, and the report's handler decides by the query that it will answer.

**Test.** `only_the_proxy_can_name_a_user_and_each_look_up_is_logged`.
