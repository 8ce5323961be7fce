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

-- The files' rows, with the marks of late gaps. Those of version 1 get the two columns that they lack.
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
    endpoints IN (SELECT endpoints FROM sided WHERE version_1 UNION SELECT endpoints FROM halves) AS meets_version_1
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
    FROM sided_records WHERE meets_version_1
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

-- One row per connection, as `crosstap records --joined` gives it. docs/sink.md has each column's rule.
CREATE OR REPLACE VIEW connections AS
WITH resumed AS MATERIALIZED (
    SELECT (client_ip, client_port, server_ip, server_port, resumed_from) AS identity
    FROM records WHERE resumed_from IS NOT NULL
), version_2 AS NOT MATERIALIZED (
    SELECT * EXCLUDE (version_1, client_is_low, endpoints, meets_version_1),
        (client_ip, client_port, server_ip, server_port, began) IN (SELECT identity FROM resumed) AS is_piece
    FROM sided_records WHERE NOT meets_version_1
), pieces AS (
    FROM version_2 WHERE is_piece
    UNION ALL BY NAME FROM version_1_pieces
), ranked AS (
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
    FROM pieces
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
        arg_min(nat, first_seen) AS nat, arg_min(leg, first_seen) AS leg, arg_min(nat_end, first_seen) AS nat_end,
        count(*) AS pieces,
        coalesce(arg_min(answer, first_seen) FILTER (answer != 'half_open'), max(answer)) AS late_answer
    FROM ranked GROUP BY client_ip, client_port, server_ip, server_port, began
)
-- Most connections are one record, and grouping them would take most of the time and memory.
-- Each scan lists the files anew. A later piece that `resumed` lacks has come since the query began.
SELECT * EXCLUDE (began, is_piece), 1::BIGINT AS pieces FROM version_2 WHERE NOT is_piece AND resumed_from IS NULL
UNION ALL BY NAME
SELECT * EXCLUDE (late_answer) REPLACE (partial_reasons != [] AS partial,
    if(handshake IN ('unanswered', 'half_open'), coalesce(late_answer, handshake), handshake) AS handshake,
    CASE WHEN c2s_taps = [] OR s2c_taps = [] THEN path WHEN c2s_taps = s2c_taps THEN 'symmetric' ELSE 'asymmetric' END
        AS path,
    scope_of(partial_reasons, missing_taps, c2s_taps || s2c_taps, c2s_gap_bytes > 0 OR s2c_gap_bytes > 0) AS partial_scope)
FROM joined;
