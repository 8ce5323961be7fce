-- The views that the other queries use. First say where the records are:
--   SET VARIABLE records = '/var/lib/crosstap/records/**/*.parquet';

CREATE OR REPLACE MACRO scope_of(reasons, missing_taps, own_taps, lacks_bytes) AS CASE
    WHEN reasons = [] THEN NULL
    WHEN NOT list_has_all(['tap_gap', 'tap_behind', 'after_gap', 'unwatched', 'skipped_tunnel'], reasons) THEN 'own_taps'
    WHEN list_has_any(missing_taps, own_taps) AND (list_has_any(['tap_gap', 'tap_behind'], reasons) OR lacks_bytes) THEN 'own_taps'
    WHEN list_contains(reasons, 'after_gap') THEN 'origin'
    ELSE 'other_taps' END;

CREATE OR REPLACE MACRO ordered_reasons(reasons) AS list_filter(
    ['tap_gap', 'evicted', 'after_eviction', 'overflow', 'state_lost', 'ambiguous', 'earlier_tap_gap', 'tap_behind', 'after_gap', 'unwatched', 'skipped_tunnel'],
    lambda reason: reason IN reasons);

-- Where a pattern's sinks may have their late gaps: beside each folder in it that may be connections/, or under a **.
CREATE OR REPLACE MACRO late_gap_patterns(parts) AS [
    array_to_string(parts[:place - (part != '**')::INT] || ['late-gaps/*/*/*/*.json'], '/')
    FOR part, place IN parts IF 'connections' GLOB part AND '**' NOT IN parts[:place - 1]];

-- The gaps that were found after some of their records had left. `records` may be one pattern, or a list.
CREATE OR REPLACE VIEW late_gaps AS
SELECT unnest(json_transform_strict(content, '{"tap": "VARCHAR", "missing_from": "TIMESTAMPTZ", "missing_to": "TIMESTAMPTZ",
    "last_seen_from": "TIMESTAMPTZ", "last_seen_to": "TIMESTAMPTZ", "began_before": "TIMESTAMPTZ",
    "picked_up_before": "TIMESTAMPTZ", "retried_before": "TIMESTAMPTZ"}'))
-- read_text takes no empty list.
FROM read_text(['late-gaps/none*'] || flatten([late_gap_patterns(string_split(pattern, '/'))
    FOR pattern IN regexp_extract_all(to_json(getvariable('records'))::VARCHAR, '"([^"]*)"', 1)]));

-- The files' rows, with the marks of late gaps. Those of older versions get the columns that they lack.
CREATE OR REPLACE VIEW versioned_records AS
WITH gaps_by_minute AS (
    SELECT minute, list(gap) AS gaps
    FROM late_gaps AS gap, generate_series(epoch_us(last_seen_from) // 60000000, epoch_us(last_seen_to) // 60000000) AS minutes(minute)
    GROUP BY minute
), with_gaps AS NOT MATERIALIZED (
    SELECT * EXCLUDE (minute, gaps), coalesce(resumed_from, first_seen) AS began,
        list_filter(coalesce(gaps, []), lambda gap: gap.last_seen_from <= last_seen AND last_seen < gap.last_seen_to
            AND NOT ('tap_gap' IN partial_reasons AND gap.tap IN missing_taps)) AS near,
        [gap.tap FOR gap IN near IF began < if(roles_guessed, gap.picked_up_before, gap.began_before)] AS late_taps,
        [if(late_taps != [], 'tap_gap', ''),
            if(resumed_from IS NOT NULL AND NOT list_has_all(c2s_taps || s2c_taps, late_taps), 'earlier_tap_gap', ''),
            if([1 FOR gap IN near IF began < gap.retried_before AND gap.tap NOT IN late_taps] != [], 'after_gap', '')] AS late_reasons
    FROM (
        FROM read_parquet(getvariable('records'), union_by_name = true, filename = true)
        UNION ALL BY NAME SELECT NULL::TIMESTAMPTZ AS resumed_from, NULL::VARCHAR AS partial_scope,
            NULL::VARCHAR AS nat, NULL::VARCHAR AS leg, NULL::VARCHAR AS nat_end WHERE false
    ) LEFT JOIN gaps_by_minute ON minute = epoch_us(last_seen) // 60000000
), marked AS NOT MATERIALIZED (
    SELECT * EXCLUDE (began, near, late_taps, late_reasons) REPLACE (
        if(near = [], partial_reasons, ordered_reasons(partial_reasons || late_reasons)) AS partial_reasons,
        if(near = [], missing_taps, list_sort(list_distinct(missing_taps || late_taps))) AS missing_taps)
    FROM with_gaps
)
SELECT * EXCLUDE (filename) REPLACE (partial_reasons != [] AS partial,
        scope_of(partial_reasons, missing_taps, c2s_taps || s2c_taps, c2s_gap_bytes > 0 OR s2c_gap_bytes > 0) AS partial_scope),
    filename IN (SELECT file_name FROM parquet_schema(getvariable('records'))
        GROUP BY file_name HAVING NOT bool_or(name = 'resumed_from')) AS version_1
FROM marked;

CREATE OR REPLACE VIEW records AS SELECT * EXCLUDE (version_1) FROM versioned_records;

-- Whether two sequence numbers lie within 1 MiB of each other, across the wrap. Null if either is unknown.
CREATE OR REPLACE MACRO seq_near(a, b) AS (a - b + 1048576) & 4294967295 <= 2097152;

-- A later piece of version 1 only guesses which end is the client, so order the ends by address.
-- So may an early record of one direction. It is half of an older connection if a piece of that begins where it ends.
-- Its endpoints are then treated like those of version 1.
CREATE OR REPLACE VIEW sided_records AS
WITH sided AS NOT MATERIALIZED (
    SELECT *, coalesce(resumed_from, first_seen) AS began,
        (client_ip, client_port) <= (server_ip, server_port) AS client_is_low,
        if(client_is_low, (client_ip, client_port, server_ip, server_port),
                          (server_ip, server_port, client_ip, client_port)) AS endpoints
    FROM versioned_records
), early AS MATERIALIZED (
    SELECT endpoints, began, last_seen, path, client_is_low, c2s_sightings, COLUMNS('_(first|last)_seq$')
    FROM sided WHERE list_contains(partial_reasons, 'tap_behind')
), halves AS MATERIALIZED (
    SELECT endpoints, half.began, min(piece.began) AS whole_began
    FROM early AS half JOIN early AS piece USING (endpoints)
    WHERE half.path = 'one_way' AND piece.began < half.began AND piece.last_seen >= half.last_seen
        AND if(half.c2s_sightings > 0, half.c2s_last_seq, half.s2c_last_seq)
            = if((half.c2s_sightings > 0) = (half.client_is_low = piece.client_is_low), piece.c2s_first_seq, piece.s2c_first_seq)
    GROUP BY ALL
)
SELECT sided.* REPLACE (coalesce(whole_began, sided.began) AS began),
    endpoints IN (SELECT endpoints FROM sided WHERE version_1 UNION SELECT endpoints FROM halves) AS meets_version_1,
    -- A piece from before its NAT was declared does not say so itself.
    nat IS NOT NULL OR (endpoints, sided.began) IN (SELECT (endpoints, began) FROM sided WHERE nat IS NOT NULL) AS is_leg
FROM sided LEFT JOIN halves USING (endpoints, began);

-- The records on endpoints that version 1 has, with when their connection began and with its first piece's roles. A
-- piece continues one of version 1 just before it if it has the same ISN, or if its sequence numbers carry on. Across
-- the upgrade, it must do so within an hour.
CREATE OR REPLACE VIEW version_1_pieces AS
WITH linked AS (
    SELECT * EXCLUDE (began), began AS own_began,
        seq_near(if(client_is_low, c2s_first_seq, s2c_first_seq),
                 lag(if(client_is_low, c2s_last_seq, s2c_last_seq)) OVER in_order) AS low_goes_on,
        seq_near(if(client_is_low, s2c_first_seq, c2s_first_seq),
                 lag(if(client_is_low, s2c_last_seq, c2s_last_seq)) OVER in_order) AS high_goes_on,
        coalesce(client_isn = lag(client_isn) OVER in_order, false)
            OR (handshake = 'midstream' AND coalesce(low_goes_on AND high_goes_on, low_goes_on, high_goes_on, false))
            AS fits,
        version_1 OR (resumed_from IS NULL AND first_seen <= lag(last_seen) OVER in_order + INTERVAL 1 HOUR) AS may_fit,
        if(lag(version_1) OVER in_order, fits AND may_fit, began = lag(began) OVER in_order) AS continues
    FROM sided_records WHERE meets_version_1 AND NOT is_leg
    WINDOW in_order AS (PARTITION BY endpoints ORDER BY began, first_seen, last_seen)
), oriented AS (
    SELECT *,
        last(if(continues, NULL, own_began) IGNORE NULLS) OVER in_order AS began,
        last(if(continues, NULL, client_is_low) IGNORE NULLS) OVER in_order = client_is_low AS same_roles
    FROM linked WINDOW in_order AS (PARTITION BY endpoints ORDER BY own_began, first_seen, last_seen)
)
FROM oriented WHERE same_roles
UNION ALL BY NAME
SELECT COLUMNS(lambda name: NOT regexp_matches(name, '^(c2s|s2c)_|^(client|server)_(ip|port|rtt_us)|^rtt_taps')),
    COLUMNS('^c2s_(.*)') AS 's2c_\1', COLUMNS('^s2c_(.*)') AS 'c2s_\1',
    COLUMNS('^client_(ip|port|rtt_us)') AS 'server_\1', COLUMNS('^server_(ip|port|rtt_us)') AS 'client_\1',
    if(rtt_taps IS NULL, NULL, list_reverse(rtt_taps)) AS rtt_taps
FROM oriented WHERE NOT same_roles;

CREATE OR REPLACE MACRO union_of(lists) AS list_sort(list_distinct(flatten(list(lists))));
-- Null if any piece in which the side has sent lacks the count.
CREATE OR REPLACE MACRO known_sum(count, has_sent) AS
    if(bool_or(has_sent AND count IS NULL), NULL, sum(count))::BIGINT;
CREATE OR REPLACE MACRO visibility_of(taps) AS ['none', 'one', 'several'][least(len(taps), 2) + 1];

-- One row for the pieces of each connection in `source`. docs/sink.md has each column's rule.
CREATE OR REPLACE MACRO fold_pieces(source) AS TABLE
WITH ranked AS (
    SELECT *, if(rtt_taps IS NULL, NULL, (coalesce(rtt_min_us, 4294967295), first_seen)) AS slowness,
        if(c2s_lost_between_taps > 0, (-c2s_lost_between_taps, first_seen), NULL) AS c2s_loss_rank,
        if(s2c_lost_between_taps > 0, (-s2c_lost_between_taps, first_seen), NULL) AS s2c_loss_rank,
        c2s_taps != [] OR path != 'no_reply' AS client_has_sent, s2c_taps != [] OR path != 'no_reply' AS server_has_sent,
        -- A piece of late packets can begin before the first piece.
        resumed_from IS NULL AND first_seen = began AS is_origin,
        -- What a later piece shows of a handshake that was pending. Loss is null until that has succeeded.
        CASE WHEN handshake != 'midstream' THEN NULL
            WHEN (c2s_retransmissions IS NULL OR coalesce(c2s_lost_before_tap, c2s_spurious_retransmissions) IS NOT NULL)
                AND (s2c_retransmissions IS NULL OR coalesce(s2c_lost_before_tap, s2c_spurious_retransmissions) IS NOT NULL)
                THEN if(resumed_from IS NOT NULL OR c2s_bytes + s2c_bytes > 0 OR ending = 'fin', 'inferred', NULL)
            WHEN s2c_packets = 0 THEN NULL
            WHEN s2c_last_seq IS NOT NULL THEN 'half_open'
            WHEN ending = 'reset' THEN 'refused' END AS answer
    FROM query_table(source)
), joined AS (
    SELECT client_ip, client_port, server_ip, server_port,
        arg_min(roles_guessed, first_seen) AS roles_guessed,
        arg_min(client_isn, first_seen) AS client_isn,
        min(first_seen) AS first_seen,
        max(last_seen) AS last_seen,
        coalesce(arg_max(handshake, first_seen) FILTER (handshake != 'midstream'), 'midstream') AS handshake,
        arg_max(ending, last_seen) AS ending,
        if(bool_or(path != 'no_reply'), 'one_way', 'no_reply') AS path,
        NULL AS partial,
        -- A late gap gives earlier_tap_gap to every later piece that its tap did not see. All pieces together show if it holds.
        list_filter(ordered_reasons(flatten(list(partial_reasons))), lambda reason: reason != 'earlier_tap_gap'
            OR NOT bool_or(is_origin) AND arg_min_null(resumed_from, first_seen) IS NOT NULL
            OR list_has_any(union_of(missing_taps), union_of(c2s_taps || s2c_taps))) AS partial_reasons,
        union_of(missing_taps) AS missing_taps,
        arg_min(handshake_rtt_us, first_seen) AS handshake_rtt_us,
        min(rtt_min_us) AS rtt_min_us,
        if(count(rtt_max_us) < count(rtt_min_us), NULL,
            (sum(rtt_mean_us * rtt_samples) // sum(rtt_samples) FILTER (rtt_mean_us IS NOT NULL))::BIGINT) AS rtt_mean_us,
        if(count(rtt_max_us) < count(rtt_min_us), NULL, max(rtt_max_us)) AS rtt_max_us,
        sum(rtt_samples)::BIGINT AS rtt_samples,
        arg_min_null(client_rtt_us, slowness) AS client_rtt_us,
        arg_min_null(server_rtt_us, slowness) AS server_rtt_us,
        arg_min_null(rtt_mixes_clocks, slowness) AS rtt_mixes_clocks,
        arg_min_null(rtt_taps, slowness) AS rtt_taps,
        sum(COLUMNS('^c2s_(sight.*|packets|bytes)$'))::BIGINT,
        union_of(c2s_taps) AS c2s_taps,
        visibility_of(union_of(c2s_taps)) AS c2s_visibility,
        known_sum(COLUMNS('^c2s_(re.*|spurious.*|unclassified|gap.*|lost_.*_taps?)$'), client_has_sent),
        if(sum(c2s_lost_between_taps) > 0, arg_min_null(c2s_lost_between, c2s_loss_rank) FILTER (c2s_loss_rank IS NOT NULL), NULL)
            AS c2s_lost_between,
        known_sum(c2s_zero_windows, client_has_sent) AS c2s_zero_windows,
        arg_min(c2s_first_seq, first_seen) AS c2s_first_seq,
        arg_max(c2s_last_seq, last_seen) AS c2s_last_seq,
        sum(COLUMNS('^s2c_(sight.*|packets|bytes)$'))::BIGINT,
        union_of(s2c_taps) AS s2c_taps,
        visibility_of(union_of(s2c_taps)) AS s2c_visibility,
        known_sum(COLUMNS('^s2c_(re.*|spurious.*|unclassified|gap.*|lost_.*_taps?)$'), server_has_sent),
        if(sum(s2c_lost_between_taps) > 0, arg_min_null(s2c_lost_between, s2c_loss_rank) FILTER (s2c_loss_rank IS NOT NULL), NULL)
            AS s2c_lost_between,
        known_sum(s2c_zero_windows, server_has_sent) AS s2c_zero_windows,
        arg_min(s2c_first_seq, first_seen) AS s2c_first_seq,
        arg_max(s2c_last_seq, last_seen) AS s2c_last_seq,
        if(bool_or(is_origin), NULL, arg_min_null(resumed_from, first_seen)) AS resumed_from,
        NULL AS partial_scope,
        arg_min(COLUMNS('^(nat|leg|nat_end)$'), first_seen),
        count(*) AS pieces,
        coalesce(arg_min(answer, first_seen) FILTER (answer != 'half_open'), max(answer)) AS late_answer
    FROM ranked GROUP BY client_ip, client_port, server_ip, server_port, began
)
SELECT * EXCLUDE (late_answer) REPLACE (partial_reasons != [] AS partial,
    if(handshake IN ('unanswered', 'half_open'), coalesce(late_answer, handshake), handshake) AS handshake,
    CASE WHEN c2s_taps = [] OR s2c_taps = [] THEN path WHEN c2s_taps = s2c_taps THEN 'symmetric' ELSE 'asymmetric' END
        AS path,
    scope_of(partial_reasons, missing_taps, c2s_taps || s2c_taps, c2s_gap_bytes > 0 OR s2c_gap_bytes > 0) AS partial_scope)
FROM joined;

-- The connections that pass no NAT.
CREATE OR REPLACE VIEW plain_connections AS
WITH resumed AS MATERIALIZED (
    SELECT (client_ip, client_port, server_ip, server_port, resumed_from) AS identity
    FROM records WHERE resumed_from IS NOT NULL
), version_2 AS NOT MATERIALIZED (
    SELECT * EXCLUDE (version_1, client_is_low, endpoints, meets_version_1, is_leg),
        (client_ip, client_port, server_ip, server_port, began) IN (SELECT identity FROM resumed) AS is_piece
    FROM sided_records WHERE NOT meets_version_1 AND NOT is_leg
), pieces AS (
    FROM version_2 WHERE is_piece
    UNION ALL BY NAME FROM version_1_pieces
)
-- Most connections are one record, and grouping them would take most of the time and memory.
-- Each scan lists the files anew. A later piece that `resumed` lacks has come since the query began.
SELECT * EXCLUDE (began, is_piece), 1::BIGINT AS pieces FROM version_2 WHERE NOT is_piece AND resumed_from IS NULL
UNION ALL BY NAME
FROM fold_pieces('pieces');

-- An IPv4 address in hexadecimal. An IPv6 address as it is, and on an inside leg also each IPv4 address that NAT64 may have put in it.
CREATE OR REPLACE MACRO hex_groups(text) AS array_to_string([lpad(part, 4, '0') FOR part IN string_split(text, ':')], '');
CREATE OR REPLACE MACRO hex_ipv6(ip) AS
    if('::' IN ip, rpad(hex_groups(split_part(ip, '::', 1)), 32 - len(hex_groups(split_part(ip, '::', 2)))::INT, '0')
        || hex_groups(split_part(ip, '::', 2)), hex_groups(ip));
CREATE OR REPLACE MACRO hosts_in(ip, is_inside) AS CASE
    WHEN ':' NOT IN ip THEN [array_to_string([printf('%02x', part::INT) FOR part IN string_split(ip, '.')], '')]
    WHEN is_inside THEN [ip] || [substr(hex_ipv6(ip)[:16] || hex_ipv6(ip)[19:], place, 8) FOR place IN [9, 11, 13, 15, 17, 23]]
    ELSE [ip] END;
CREATE OR REPLACE MACRO are_facing(one, other) AS one.is_inside != other.is_inside AND list_has_any(one.hosts, other.hosts);
-- The leg nearer to the client may begin sooner only if SYNs were lost in between.
CREATE OR REPLACE MACRO may_precede(one, other) AS
    other.first_seen <= one.first_seen + INTERVAL 2 SECOND OR one.is_near_client AND one.may_have_retried;

-- A NAT's legs. Two that are one connection have the same `pair`. docs/sink.md has the rule.
-- It reads no union of records, since `connections` would then deadlock DuckDB 1.5.
CREATE OR REPLACE VIEW paired_legs AS
WITH pieces AS (
    FROM sided_records WHERE is_leg
), sided AS (
    SELECT *, if(nat_end = 'client', server_port, client_port) AS far_port,
        if(nat_end = 'client', server_ip, client_ip) AS far_ip,
        if(nat_end = 'client', client_ip, server_ip) AS near_ip, if(nat_end = 'client', client_port, server_port) AS near_port,
        if(handshake IN ('complete', 'inferred', 'half_open') AND client_isn IS NOT NULL, s2c_first_seq, NULL) AS server_isn,
        leg = 'inside' AS is_inside, is_inside = (nat_end = 'client') AS is_near_client,
        struct_pack(is_inside := is_inside, is_near_client := is_near_client, server_isn := server_isn,
            first_seen := first_seen, last_seen := last_seen, hosts := hosts_in(far_ip, is_inside),
            may_have_retried := coalesce(c2s_retransmissions != 0, true),
            endpoint := if(':' IN near_ip, '[' || near_ip || ']', near_ip) || ':' || near_port) AS own,
        (nat, nat_end, far_port, client_isn) AS family
    FROM fold_pieces('pieces')
), ordered AS (
    SELECT *, row_number() OVER in_order AS place,
        list(own) OVER (in_order ROWS BETWEEN 8 PRECEDING AND 8 FOLLOWING) AS neighbours
    FROM sided WINDOW in_order AS (PARTITION BY family ORDER BY first_seen, leg)
), parted AS (
    SELECT *, server_isn IS NULL OR coalesce(first_seen > INTERVAL 2 SECOND + max(last_seen) OVER (
        PARTITION BY family, server_isn ORDER BY place ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING), true) AS begins_run
    FROM ordered
), runs AS (
    -- A run is the legs with the same numbers whose times overlap, directly or through others.
    SELECT *, max(place * begins_run::INT) OVER (PARTITION BY family, server_isn ORDER BY place) AS run FROM parted
), compared AS (
    SELECT *, count(*) OVER (PARTITION BY family, run) AS size, coalesce(lag(own) OVER in_run, lead(own) OVER in_run) AS other
    FROM runs WINDOW in_run AS (PARTITION BY family, run ORDER BY place)
)
SELECT *,
    CASE WHEN server_isn IS NULL THEN 'no_handshake' WHEN size > 2 THEN 'rivals'
        WHEN size = 1 OR NOT (are_facing(own, other) AND may_precede(own, other) AND may_precede(other, own)) THEN 'no_other_leg'
        END AS unpaired,
    (family, if(unpaired IS NULL, run, place)) AS pair,
    if(unpaired IS NULL OR client_isn IS NULL, NULL, nullif(list_sort([near.endpoint FOR near IN neighbours
        IF are_facing(own, near) AND coalesce(near.server_isn = server_isn, true)
            AND greatest(first_seen, near.first_seen) <= least(last_seen, near.last_seen) + INTERVAL 2 SECOND]), [])) AS candidates
FROM compared;

-- One direction of a leg. Its figures come from the upstream leg, unless only the other one saw it.
CREATE OR REPLACE MACRO crossing(is_up, taps, between_taps, after_tap, link, gap_bytes, repeats) AS struct_pack(
    is_up := is_up, taps := taps, between_taps := between_taps, after_tap := after_tap, link := link,
    rank := 2 * (taps != [])::INT + is_up::INT,
    in_nat := if(taps = [] OR gap_bytes > 0, NULL, if(is_up, repeats - coalesce(between_taps, 0), -repeats)));
CREATE OR REPLACE MACRO is_seen_twice(way) AS count_if(way.taps != []) = 2;
CREATE OR REPLACE MACRO lost_in_nat(way) AS if(count(way.in_nat) = 2 AND sum(way.in_nat) >= 0, sum(way.in_nat), NULL)::BIGINT;
CREATE OR REPLACE MACRO lost_between_legs(way) AS
    if(is_seen_twice(way), lost_in_nat(way) + sum(coalesce(way.between_taps, 0)), arg_max_null(way.between_taps, way.rank))::BIGINT;
CREATE OR REPLACE MACRO lost_after_legs(way) AS
    if(is_seen_twice(way), arg_min_null(way.after_tap, way.rank), arg_max_null(way.after_tap, way.rank));
CREATE OR REPLACE MACRO worst_link(way) AS CASE
    WHEN NOT is_seen_twice(way) THEN arg_max_null(way.link, way.rank)
    WHEN coalesce(lost_in_nat(way), 0) <= greatest(max(way.between_taps), 0)
        THEN arg_max_null(way.link, (coalesce(way.between_taps, 0), way.is_up))
    WHEN max(len(way.taps)) = 1 THEN arg_max(way.taps, way.rank) || arg_min(way.taps, way.rank) END;

-- One row per connection, as `crosstap records --joined` gives it.
CREATE OR REPLACE VIEW connections AS
WITH crossings AS (
    SELECT *,
        crossing(is_near_client, c2s_taps, c2s_lost_between_taps, c2s_lost_after_tap, c2s_lost_between, c2s_gap_bytes,
            c2s_retransmissions - c2s_lost_before_tap) AS c2s,
        crossing(NOT is_near_client, s2c_taps, s2c_lost_between_taps, s2c_lost_after_tap, s2c_lost_between, s2c_gap_bytes,
            s2c_retransmissions - s2c_lost_before_tap) AS s2c
    FROM paired_legs
), joined AS (
    SELECT arg_max_null(COLUMNS('^((client|server)_(ip|port|rtt_us)|roles_guessed|client_isn|handshake.*|ending|rtt_.*|resumed_from|nat|leg|nat_end)$'), is_inside),
        min(first_seen) AS first_seen, max(last_seen) AS last_seen, arg_min(path, is_inside) AS path,
        ordered_reasons(flatten(list(partial_reasons))) AS partial_reasons, union_of(missing_taps) AS missing_taps,
        sum(COLUMNS('^c2s_sight'))::BIGINT,
        arg_max_null(COLUMNS('^c2s_(packets|bytes|re.*|spurious.*|unclassified|gap.*|lost_before_tap|zero_windows|.*_seq)$'), c2s.rank),
        union_of(c2s_taps) AS c2s_taps, visibility_of(union_of(c2s_taps)) AS c2s_visibility,
        lost_in_nat(c2s) AS c2s_lost_in_nat, lost_between_legs(c2s) AS c2s_lost_between_taps,
        lost_after_legs(c2s) AS c2s_lost_after_tap, worst_link(c2s) AS c2s_lost_between,
        sum(COLUMNS('^s2c_sight'))::BIGINT,
        arg_max_null(COLUMNS('^s2c_(packets|bytes|re.*|spurious.*|unclassified|gap.*|lost_before_tap|zero_windows|.*_seq)$'), s2c.rank),
        union_of(s2c_taps) AS s2c_taps, visibility_of(union_of(s2c_taps)) AS s2c_visibility,
        lost_in_nat(s2c) AS s2c_lost_in_nat, lost_between_legs(s2c) AS s2c_lost_between_taps,
        lost_after_legs(s2c) AS s2c_lost_after_tap, worst_link(s2c) AS s2c_lost_between,
        sum(pieces)::BIGINT AS pieces,
        any_value(near_ip) FILTER (NOT is_inside) AS public_ip, any_value(near_port) FILTER (NOT is_inside) AS public_port,
        nullif(arg_min(far_ip, is_inside), arg_max(far_ip, is_inside)) AS nat64_ip,
        any_value(unpaired) AS unpaired, any_value(candidates) AS candidates
    FROM crossings GROUP BY pair
)
SELECT *, NULL AS public_ip, NULL AS public_port, NULL AS nat64_ip, NULL AS c2s_lost_in_nat, NULL AS s2c_lost_in_nat,
    NULL AS unpaired, NULL AS candidates
FROM plain_connections
UNION ALL BY NAME
SELECT *, partial_reasons != [] AS partial,
    scope_of(partial_reasons, missing_taps, c2s_taps || s2c_taps, c2s_gap_bytes > 0 OR s2c_gap_bytes > 0) AS partial_scope
FROM joined;
