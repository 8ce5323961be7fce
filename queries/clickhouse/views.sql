-- The views that the other queries use. First say where the sink's late gaps and records are:
--   CREATE VIEW late_gaps AS SELECT * FROM file('/var/lib/crosstap/records/late-gaps/**/*.json', LineAsString, 'line String');
--   CREATE VIEW records AS SELECT * FROM file('/var/lib/crosstap/records/**/*.parquet') SETTINGS schema_inference_mode = 'union';
-- or s3('https://HOST/BUCKET/PREFIX/...') in place of file(). Without that setting, ClickHouse takes the columns from one
-- file, which may be too old to have a NAT's. While a sink holds files of version 1 and later ones, define the records so:
--   CREATE VIEW records AS SELECT *, _path IN (
--       SELECT _path FROM file('/var/lib/crosstap/records/**/*.parquet', ParquetMetadata) WHERE num_columns = 63
--   ) AS version_1 FROM file('/var/lib/crosstap/records/**/*.parquet') SETTINGS schema_inference_mode = 'union';
-- A database that `crosstap ship` fills needs neither, if its table is named `records`.

-- The gaps that were found after some of their records had left, by the minutes in which those were last seen.
CREATE OR REPLACE VIEW late_gaps_by_minute AS
WITH name -> parseDateTime64BestEffort(JSONExtractString(text, name), 6, 'UTC') AS time_of
SELECT arrayJoin(range(intDiv(toUnixTimestamp64Micro(time_of('last_seen_from')), 60000000),
        intDiv(toUnixTimestamp64Micro(time_of('last_seen_to')), 60000000) + 1)) AS minute,
    groupUniqArray((JSONExtractString(text, 'tap'), time_of('last_seen_from'), time_of('last_seen_to'), time_of('began_before'),
        time_of('picked_up_before'), time_of('retried_before'),
        -- The id of the gap's sink. A sink's own files have none.
        if(key = 'records gaps ', 0, reinterpretAsUInt64(reverse(unhex(right(key, 16))))))) AS gaps
FROM (
    -- COLUMNS() stands for nothing where the table lacks the column.
    SELECT coalesce(COLUMNS('^(line|progress)$')) AS text, coalesce(COLUMNS('^records$'), 'records gaps ') AS key
    FROM merge('^(late_gaps|crosstap_progress)$')
) WHERE startsWith(key, 'records gaps ') GROUP BY minute;

-- The records with the marks of late gaps, in place of `records`. Those of older versions get the columns that they lack.
CREATE OR REPLACE VIEW versioned_records AS
WITH
    arrayFilter(gap -> coalesce(gap.2 <= last_seen AND last_seen < gap.3, 0) AND (own_sink = 0 OR own_sink = gap.7)
        AND NOT (has(stored.partial_reasons, 'tap_gap') AND has(stored.missing_taps, gap.1)), gaps) AS near,
    assumeNotNull(coalesce(resumes, first_seen)) AS began,
    arrayMap(gap -> gap.1, arrayFilter(gap -> began < if(coalesce(roles_guessed, 0), gap.5, gap.4), near)) AS late_taps,
    [if(notEmpty(late_taps), 'tap_gap', ''),
        if(resumes IS NOT NULL AND NOT hasAll(arrayConcat(c2s_taps, s2c_taps), late_taps), 'earlier_tap_gap', ''),
        if(arrayExists(gap -> began < gap.6 AND NOT has(late_taps, gap.1), near), 'after_gap', '')] AS late_reasons,
    arrayFilter(reason -> has(stored.partial_reasons, reason) OR has(late_reasons, reason),
        ['tap_gap', 'evicted', 'after_eviction', 'overflow', 'state_lost', 'ambiguous', 'earlier_tap_gap', 'tap_behind', 'after_gap', 'unwatched', 'skipped_tunnel']) AS reasons,
    arraySort(arrayDistinct(arrayConcat(stored.missing_taps, late_taps))) AS missing
SELECT stored.* EXCEPT (resumes, is_old, own_sink, own_nat, own_leg, own_end) REPLACE (toBool(notEmpty(reasons)) AS partial, reasons AS partial_reasons, missing AS missing_taps),
    resumes AS resumed_from,
    multiIf(empty(reasons), NULL,
        NOT hasAll(['tap_gap', 'tap_behind', 'after_gap', 'unwatched', 'skipped_tunnel'], reasons) OR (hasAny(missing, arrayConcat(c2s_taps, s2c_taps))
            AND (hasAny(['tap_gap', 'tap_behind'], reasons) OR coalesce(c2s_gap_bytes > 0 OR s2c_gap_bytes > 0, 0))),
        'own_taps', has(reasons, 'after_gap'), 'origin', 'other_taps') AS partial_scope,
    own_nat AS nat, own_leg AS leg, own_end AS nat_end, is_old AS version_1
FROM (
    SELECT * EXCEPT '^(resumed_from|partial_scope|nat|leg|nat_end|version_1|ip_version|batch|sink|client_form|server_form)$',
        coalesce(COLUMNS('^sink$'), 0::UInt64) AS own_sink,
        coalesce(COLUMNS('^resumed_from$'), NULL::Nullable(DateTime64(6, 'UTC'))) AS resumes,
        coalesce(COLUMNS('^nat$'), NULL::Nullable(String)) AS own_nat, coalesce(COLUMNS('^leg$'), NULL::Nullable(String)) AS own_leg,
        coalesce(COLUMNS('^nat_end$'), NULL::Nullable(String)) AS own_end,
        coalesce(COLUMNS('^version_1$'), empty([COLUMNS('^resumed_from$')])) AS is_old
    FROM records
) AS stored LEFT JOIN late_gaps_by_minute ON minute = intDiv(toUnixTimestamp64Micro(assumeNotNull(stored.last_seen)), 60000000);

-- A later piece of version 1 only guesses which end is the client, so order the ends by address.
CREATE OR REPLACE VIEW keyed_records AS
SELECT *, coalesce(resumed_from, first_seen) AS named_began,
    assumeNotNull((client_ip, client_port) <= (server_ip, server_port)) AS client_is_low,
    if(client_is_low, (client_ip, client_port, server_ip, server_port),
                      (server_ip, server_port, client_ip, client_port)) AS endpoints
FROM versioned_records;

-- An early record of one direction is half of an older connection, if a piece of that begins where it ends.
CREATE OR REPLACE VIEW early_halves AS
SELECT assumeNotNull(sipHash64(endpoints)) AS key, assumeNotNull(sipHash64(endpoints, half.1)) AS family,
    min(arrayMin(arrayMap(piece -> piece.1, older))) AS whole_began
FROM (
    SELECT endpoints, arrayJoin(arrayFilter(own -> own.3, early)) AS half,
        arrayFilter(piece -> piece.1 < half.1 AND piece.2 >= half.2 AND coalesce(if(half.4, piece.6, piece.7) = half.5, 0), early) AS older
    FROM (
        -- Its beginning and end, whether it is one-way, whether the lower end is its sender, that sender's end, and both ends' starts.
        SELECT endpoints, groupArray((assumeNotNull(named_began), assumeNotNull(last_seen), assumeNotNull(path = 'one_way'),
            assumeNotNull(c2s_sightings > 0) = client_is_low, if(c2s_sightings > 0, c2s_last_seq, s2c_last_seq),
            if(client_is_low, c2s_first_seq, s2c_first_seq), if(client_is_low, s2c_first_seq, c2s_first_seq))) AS early
        FROM keyed_records WHERE has(partial_reasons, 'tap_behind') GROUP BY endpoints HAVING count() > 1
    )
) WHERE notEmpty(older) GROUP BY key, family;

-- A half only guesses the roles too, so its endpoints are treated like those of version 1.
CREATE OR REPLACE VIEW sided_records AS
WITH (SELECT (groupArray(key), groupArray(family), groupArray(whole_began)) FROM early_halves) AS halves,
    indexOf(halves.2, assumeNotNull(sipHash64(endpoints, assumeNotNull(named_began)))) AS half
SELECT * EXCEPT named_began, if(half > 0, halves.3[half], named_began) AS own_began,
    has(halves.1, assumeNotNull(sipHash64(endpoints))) OR endpoints IN (SELECT endpoints FROM keyed_records WHERE version_1)
        AS meets_version_1
FROM keyed_records;

-- The records on endpoints that version 1 does not have, and whether their connection has a later piece.
-- Each scan lists the files anew, but a scalar subquery runs once for the whole query. A later piece that it lacks has
-- come since. A hash that matches by chance only has a whole connection joined with nothing.
CREATE OR REPLACE VIEW version_2_records AS
SELECT * EXCEPT (own_began, client_is_low, endpoints, meets_version_1), own_began AS began,
    assumeNotNull(sipHash64(client_ip, client_port, server_ip, server_port, began)) IN (SELECT arrayJoin((
        SELECT groupArray(assumeNotNull(sipHash64(client_ip, client_port, server_ip, server_port, resumed_from)))
        FROM versioned_records WHERE resumed_from IS NOT NULL
    ))) AS is_piece
FROM sided_records WHERE NOT meets_version_1;

-- Each piece with when its connection began, and whether it has the first piece's roles. Version 1 does not say, so
-- a piece continues one of version 1 just before it if it has the same ISN, or if its sequence numbers carry on. Across
-- the upgrade, it must do so within an hour.
CREATE OR REPLACE VIEW pieces AS
WITH
    -- Whether two sequence numbers lie within 1 MiB of each other, across the wrap. Null if either is unknown.
    (a, b) -> bitAnd(a - b + 1048576, 4294967295) <= 2097152 AS seq_near,
    linked AS (
        SELECT *,
            seq_near(if(client_is_low, c2s_first_seq, s2c_first_seq),
                     lagInFrame(if(client_is_low, c2s_last_seq, s2c_last_seq)) OVER in_order) AS low_goes_on,
            seq_near(if(client_is_low, s2c_first_seq, c2s_first_seq),
                     lagInFrame(if(client_is_low, s2c_last_seq, c2s_last_seq)) OVER in_order) AS high_goes_on,
            coalesce(client_isn = lagInFrame(client_isn) OVER in_order, 0)
                OR (handshake = 'midstream' AND coalesce(low_goes_on AND high_goes_on, low_goes_on, high_goes_on, 0))
                AS fits,
            version_1 OR (resumed_from IS NULL AND first_seen <= lagInFrame(last_seen) OVER in_order + INTERVAL 1 HOUR)
                AS may_fit,
            if(lagInFrame(version_1) OVER in_order, fits AND may_fit, own_began = lagInFrame(own_began) OVER in_order)
                AS continues
        FROM sided_records WHERE meets_version_1
        WINDOW in_order AS (PARTITION BY endpoints ORDER BY own_began, first_seen, last_seen)
    )
SELECT * EXCEPT is_piece, true AS same_roles FROM version_2_records WHERE is_piece
UNION ALL
SELECT * EXCEPT (own_began, client_is_low, endpoints, meets_version_1, low_goes_on, high_goes_on, fits, may_fit, continues),
    anyLast(if(continues, NULL, own_began)) OVER in_order AS began,
    anyLast(if(continues, NULL, client_is_low)) OVER in_order = client_is_low AS same_roles
FROM linked WINDOW in_order AS (PARTITION BY endpoints ORDER BY own_began, first_seen, last_seen);

-- docs/sink.md has each column's rule.
CREATE OR REPLACE VIEW joined_pieces AS
WITH
    taps -> ['none', 'one', 'several'][least(length(taps), 2) + 1] AS visibility_of,
    (coalesce(p.rtt_min_us, 4294967295), assumeNotNull(p.first_seen)) AS slowness,
    if(same_roles, p.c2s_lost_between_taps, p.s2c_lost_between_taps) AS c2s_lost,
    if(same_roles, p.s2c_lost_between_taps, p.c2s_lost_between_taps) AS s2c_lost,
    -- Null if any piece in which the side has sent lacks the count.
    (part, has_sent) -> if(max(has_sent AND part IS NULL), NULL, sum(part)) AS known_sum,
    notEmpty(if(same_roles, p.c2s_taps, p.s2c_taps)) OR p.path != 'no_reply' AS c2s_has_sent,
    notEmpty(if(same_roles, p.s2c_taps, p.c2s_taps)) OR p.path != 'no_reply' AS s2c_has_sent,
    coalesce(argMax(nullIf(p.handshake, 'midstream'), p.first_seen), 'midstream') AS seen_handshake,
    -- What a later piece shows of a handshake that was pending. Loss is null until that has succeeded.
    CASE WHEN p.handshake != 'midstream' THEN NULL
        WHEN (p.c2s_retransmissions IS NULL OR coalesce(p.c2s_lost_before_tap, p.c2s_spurious_retransmissions) IS NOT NULL)
            AND (p.s2c_retransmissions IS NULL OR coalesce(p.s2c_lost_before_tap, p.s2c_spurious_retransmissions) IS NOT NULL)
            THEN if(p.resumed_from IS NOT NULL OR p.c2s_bytes + p.s2c_bytes > 0 OR p.ending = 'fin', 'inferred', NULL)
        WHEN if(same_roles, p.s2c_packets, p.c2s_packets) = 0 THEN NULL
        WHEN if(same_roles, p.s2c_last_seq, p.c2s_last_seq) IS NOT NULL THEN 'half_open'
        WHEN p.ending = 'reset' THEN 'refused' END AS answer,
    coalesce(argMin(nullIf(answer, 'half_open'), p.first_seen), max(answer), seen_handshake) AS late_answer
SELECT
    if(same_roles, p.client_ip, p.server_ip) AS client_ip,
    if(same_roles, p.client_port, p.server_port) AS client_port,
    if(same_roles, p.server_ip, p.client_ip) AS server_ip,
    if(same_roles, p.server_port, p.client_port) AS server_port,
    argMin(p.roles_guessed, p.first_seen) AS roles_guessed,
    argMin(p.client_isn, p.first_seen) AS client_isn,
    min(p.first_seen) AS first_seen,
    max(p.last_seen) AS last_seen,
    if(seen_handshake IN ('unanswered', 'half_open'), late_answer, seen_handshake) AS handshake,
    argMax(p.ending, p.last_seen) AS ending,
    if(empty(c2s_taps) OR empty(s2c_taps), if(max(p.path != 'no_reply'), 'one_way', 'no_reply'),
       if(c2s_taps = s2c_taps, 'symmetric', 'asymmetric')) AS path,
    toBool(notEmpty(partial_reasons)) AS partial,
    -- A late gap gives earlier_tap_gap to every later piece that its tap did not see. All pieces together show if it holds.
    arrayFilter(reason -> has(groupUniqArrayArray(p.partial_reasons), reason)
            AND (reason != 'earlier_tap_gap' OR resumed_from IS NOT NULL OR hasAny(missing_taps, arrayConcat(c2s_taps, s2c_taps))),
        ['tap_gap', 'evicted', 'after_eviction', 'overflow', 'state_lost', 'ambiguous', 'earlier_tap_gap', 'tap_behind', 'after_gap', 'unwatched', 'skipped_tunnel']) AS partial_reasons,
    arraySort(groupUniqArrayArray(p.missing_taps)) AS missing_taps,
    argMin(p.handshake_rtt_us, p.first_seen) AS handshake_rtt_us,
    min(p.rtt_min_us) AS rtt_min_us,
    if(count(p.rtt_max_us) < count(p.rtt_min_us), NULL,
        intDiv(sum(p.rtt_mean_us * p.rtt_samples), nullIf(sumIf(p.rtt_samples, p.rtt_mean_us IS NOT NULL), 0))) AS rtt_mean_us,
    if(count(p.rtt_max_us) < count(p.rtt_min_us), NULL, max(p.rtt_max_us)) AS rtt_max_us,
    sum(p.rtt_samples) AS rtt_samples,
    -- A tuple keeps argMin from passing over a null.
    argMinIf(tuple(if(same_roles, p.client_rtt_us, p.server_rtt_us)), slowness, notEmpty(p.rtt_taps)).1 AS client_rtt_us,
    argMinIf(tuple(if(same_roles, p.server_rtt_us, p.client_rtt_us)), slowness, notEmpty(p.rtt_taps)).1 AS server_rtt_us,
    argMinIf(p.rtt_mixes_clocks, slowness, notEmpty(p.rtt_taps)) AS rtt_mixes_clocks,
    argMinIf(if(same_roles, p.rtt_taps, reverse(p.rtt_taps)), slowness, notEmpty(p.rtt_taps)) AS rtt_taps,
    sum(if(same_roles, p.c2s_sightings, p.s2c_sightings)) AS c2s_sightings,
    sum(if(same_roles, p.c2s_sighted_bytes, p.s2c_sighted_bytes)) AS c2s_sighted_bytes,
    sum(if(same_roles, p.c2s_packets, p.s2c_packets)) AS c2s_packets,
    sum(if(same_roles, p.c2s_bytes, p.s2c_bytes)) AS c2s_bytes,
    arraySort(groupUniqArrayArray(if(same_roles, p.c2s_taps, p.s2c_taps))) AS c2s_taps,
    visibility_of(c2s_taps) AS c2s_visibility,
    known_sum(if(same_roles, p.c2s_retransmissions, p.s2c_retransmissions), c2s_has_sent) AS c2s_retransmissions,
    known_sum(if(same_roles, p.c2s_retransmitted_bytes, p.s2c_retransmitted_bytes), c2s_has_sent) AS c2s_retransmitted_bytes,
    known_sum(if(same_roles, p.c2s_spurious_retransmissions, p.s2c_spurious_retransmissions), c2s_has_sent) AS c2s_spurious_retransmissions,
    known_sum(if(same_roles, p.c2s_reordered, p.s2c_reordered), c2s_has_sent) AS c2s_reordered,
    known_sum(if(same_roles, p.c2s_unclassified, p.s2c_unclassified), c2s_has_sent) AS c2s_unclassified,
    known_sum(if(same_roles, p.c2s_gaps, p.s2c_gaps), c2s_has_sent) AS c2s_gaps,
    known_sum(if(same_roles, p.c2s_gap_bytes, p.s2c_gap_bytes), c2s_has_sent) AS c2s_gap_bytes,
    known_sum(if(same_roles, p.c2s_lost_before_tap, p.s2c_lost_before_tap), c2s_has_sent) AS c2s_lost_before_tap,
    known_sum(if(same_roles, p.c2s_lost_between_taps, p.s2c_lost_between_taps), c2s_has_sent) AS c2s_lost_between_taps,
    known_sum(if(same_roles, p.c2s_lost_after_tap, p.s2c_lost_after_tap), c2s_has_sent) AS c2s_lost_after_tap,
    if(coalesce(sum(c2s_lost) <= 0, 1), [], argMinIf(if(same_roles, p.c2s_lost_between, p.s2c_lost_between),
        (-assumeNotNull(c2s_lost), assumeNotNull(p.first_seen)), coalesce(c2s_lost > 0, 0))) AS c2s_lost_between,
    known_sum(if(same_roles, p.c2s_zero_windows, p.s2c_zero_windows), c2s_has_sent) AS c2s_zero_windows,
    argMin(if(same_roles, p.c2s_first_seq, p.s2c_first_seq), p.first_seen) AS c2s_first_seq,
    argMax(if(same_roles, p.c2s_last_seq, p.s2c_last_seq), p.last_seen) AS c2s_last_seq,
    sum(if(same_roles, p.s2c_sightings, p.c2s_sightings)) AS s2c_sightings,
    sum(if(same_roles, p.s2c_sighted_bytes, p.c2s_sighted_bytes)) AS s2c_sighted_bytes,
    sum(if(same_roles, p.s2c_packets, p.c2s_packets)) AS s2c_packets,
    sum(if(same_roles, p.s2c_bytes, p.c2s_bytes)) AS s2c_bytes,
    arraySort(groupUniqArrayArray(if(same_roles, p.s2c_taps, p.c2s_taps))) AS s2c_taps,
    visibility_of(s2c_taps) AS s2c_visibility,
    known_sum(if(same_roles, p.s2c_retransmissions, p.c2s_retransmissions), s2c_has_sent) AS s2c_retransmissions,
    known_sum(if(same_roles, p.s2c_retransmitted_bytes, p.c2s_retransmitted_bytes), s2c_has_sent) AS s2c_retransmitted_bytes,
    known_sum(if(same_roles, p.s2c_spurious_retransmissions, p.c2s_spurious_retransmissions), s2c_has_sent) AS s2c_spurious_retransmissions,
    known_sum(if(same_roles, p.s2c_reordered, p.c2s_reordered), s2c_has_sent) AS s2c_reordered,
    known_sum(if(same_roles, p.s2c_unclassified, p.c2s_unclassified), s2c_has_sent) AS s2c_unclassified,
    known_sum(if(same_roles, p.s2c_gaps, p.c2s_gaps), s2c_has_sent) AS s2c_gaps,
    known_sum(if(same_roles, p.s2c_gap_bytes, p.c2s_gap_bytes), s2c_has_sent) AS s2c_gap_bytes,
    known_sum(if(same_roles, p.s2c_lost_before_tap, p.c2s_lost_before_tap), s2c_has_sent) AS s2c_lost_before_tap,
    known_sum(if(same_roles, p.s2c_lost_between_taps, p.c2s_lost_between_taps), s2c_has_sent) AS s2c_lost_between_taps,
    known_sum(if(same_roles, p.s2c_lost_after_tap, p.c2s_lost_after_tap), s2c_has_sent) AS s2c_lost_after_tap,
    if(coalesce(sum(s2c_lost) <= 0, 1), [], argMinIf(if(same_roles, p.s2c_lost_between, p.c2s_lost_between),
        (-assumeNotNull(s2c_lost), assumeNotNull(p.first_seen)), coalesce(s2c_lost > 0, 0))) AS s2c_lost_between,
    known_sum(if(same_roles, p.s2c_zero_windows, p.c2s_zero_windows), s2c_has_sent) AS s2c_zero_windows,
    argMin(if(same_roles, p.s2c_first_seq, p.c2s_first_seq), p.first_seen) AS s2c_first_seq,
    argMax(if(same_roles, p.s2c_last_seq, p.c2s_last_seq), p.last_seen) AS s2c_last_seq,
    -- A piece of late packets can begin before the first piece.
    argMin(tuple(p.resumed_from), (NOT (p.resumed_from IS NULL AND assumeNotNull(p.first_seen) = p.began), assumeNotNull(p.first_seen))).1
        AS resumed_from,
    multiIf(NOT partial, NULL, NOT hasAll(['tap_gap', 'tap_behind', 'after_gap', 'unwatched', 'skipped_tunnel'], partial_reasons)
        OR (hasAny(missing_taps, arrayConcat(c2s_taps, s2c_taps))
            AND (hasAny(['tap_gap', 'tap_behind'], partial_reasons) OR coalesce(c2s_gap_bytes > 0 OR s2c_gap_bytes > 0, 0))),
        'own_taps', has(partial_reasons, 'after_gap'), 'origin', 'other_taps') AS partial_scope,
    argMin(p.nat, p.first_seen) AS nat, argMin(p.leg, p.first_seen) AS leg, argMin(p.nat_end, p.first_seen) AS nat_end,
    count() AS pieces
FROM pieces AS p GROUP BY client_ip, client_port, server_ip, server_port, began;

-- One row for the pieces of each connection, or of each leg through a NAT. Most are one record, and grouping them would
-- take most of the time and memory.
CREATE OR REPLACE VIEW folded_records AS
SELECT * EXCEPT (version_1, began, is_piece), 1::UInt64 AS pieces FROM version_2_records
WHERE NOT is_piece AND resumed_from IS NULL
UNION ALL SELECT * FROM joined_pieces;

-- A NAT's legs. Two that are one connection have the same `pair`. docs/sink.md has the rule.
CREATE OR REPLACE VIEW paired_legs AS
WITH
    (one, two) -> one.1 != two.1 AND hasAny(one.2, two.2) AS are_facing,
    -- The leg nearer to the client may begin sooner only if SYNs were lost in between.
    (one, two) -> two.3 <= one.3 + INTERVAL 2 SECOND OR one.5 AS may_precede,
    sided AS (
        WITH
            hex(IPv6StringToNum(toString(toIPv6(assumeNotNull(far_ip))))) AS digits,
            replaceRegexpOne(toString(assumeNotNull(near_ip)), '^::ffff:([0-9]+[.])', '\\1') AS near_text,
            -- On an inside leg, also each IPv4 address that NAT64 may have put in an IPv6 one.
            if(startsWith(digits, '00000000000000000000FFFF'), [right(digits, 8)], arrayConcat([digits], arrayMap(
                at -> substring(left(digits, 16) || right(digits, 14), at, 8), if(is_inside, [9, 11, 13, 15, 17, 23], [])))) AS hosts
        SELECT *, if(nat_end = 'client', server_ip, client_ip) AS far_ip,
            if(nat_end = 'client', client_ip, server_ip) AS near_ip, if(nat_end = 'client', client_port, server_port) AS near_port,
            if(handshake IN ('complete', 'inferred', 'half_open') AND client_isn IS NOT NULL, s2c_first_seq, NULL) AS server_isn,
            coalesce(leg = 'inside', 0) AS is_inside, coalesce(is_inside = (nat_end = 'client'), 0) AS is_near_client,
            (is_inside, hosts, assumeNotNull(first_seen), assumeNotNull(last_seen),
                is_near_client AND coalesce(c2s_retransmissions != 0, 1), server_isn,
                if(position(near_text, ':') > 0, '[' || near_text || ']', near_text) || ':' || toString(assumeNotNull(near_port))) AS own,
            (nat, nat_end, if(nat_end = 'client', server_port, client_port), client_isn) AS family
        FROM folded_records WHERE nat IS NOT NULL
    ), ordered AS (
        SELECT *, row_number() OVER in_order AS place, groupArray(own) OVER in_order AS neighbours
        FROM sided WINDOW in_order AS (PARTITION BY family ORDER BY first_seen, leg ROWS BETWEEN 8 PRECEDING AND 8 FOLLOWING)
    ), parted AS (
        SELECT *, server_isn IS NULL OR own.3 > INTERVAL 2 SECOND + max(own.4) OVER (
            PARTITION BY family, server_isn ORDER BY place ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS begins_run
        FROM ordered
    ), runs AS (
        -- A run is the legs with the same numbers whose times overlap, directly or through others.
        SELECT *, max(place * begins_run) OVER (PARTITION BY family, server_isn ORDER BY place) AS run FROM parted
    ), compared AS (
        SELECT *, count() OVER in_run AS size, if(place = run, last_value(own) OVER in_run, first_value(own) OVER in_run) AS other
        FROM runs WINDOW in_run AS (PARTITION BY family, run ORDER BY place ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)
    )
SELECT *,
    multiIf(server_isn IS NULL, 'no_handshake', size > 2, 'rivals',
        NOT (are_facing(own, other) AND may_precede(own, other) AND may_precede(other, own)), 'no_other_leg', NULL) AS why_unpaired,
    (family, if(why_unpaired IS NULL, run, place)) AS pair,
    arraySort(arrayMap(near -> near.7, arrayFilter(near -> why_unpaired IS NOT NULL AND client_isn IS NOT NULL
        AND own.1 != near.1 AND hasAny(own.2, near.2) AND coalesce(near.6 = own.6, 1)
        AND greatest(own.3, near.3) <= least(own.4, near.4) + INTERVAL 2 SECOND, neighbours))) AS possible_legs
FROM compared;

-- The columns are in the order of `connections`.
CREATE OR REPLACE VIEW joined_legs AS
WITH
    -- One direction of a leg. Its figures come from the upstream leg, unless only the other one saw it: 6 ranks them so.
    -- The legs' parts 7 add up to what the NAT lost.
    (is_up, taps, between_taps, after_tap, link, gap_bytes, repeats) -> (is_up, taps, between_taps, after_tap, link, 2 * notEmpty(taps) + is_up,
        if(empty(taps) OR coalesce(gap_bytes > 0, 0), NULL,
            if(is_up, repeats - coalesce(between_taps, 0), -repeats))) AS crossing,
    crossing(is_near_client, c2s_taps, c2s_lost_between_taps, c2s_lost_after_tap, c2s_lost_between, c2s_gap_bytes,
        c2s_retransmissions - c2s_lost_before_tap) AS c2s,
    crossing(NOT is_near_client, s2c_taps, s2c_lost_between_taps, s2c_lost_after_tap, s2c_lost_between, s2c_gap_bytes,
        s2c_retransmissions - s2c_lost_before_tap) AS s2c,
    way -> countIf(notEmpty(way.2)) = 2 AS is_seen_twice,
    way -> if(count(way.7) = 2 AND coalesce(sum(way.7) >= 0, 0), sum(way.7), NULL) AS lost_in_nat,
    way -> if(is_seen_twice(way), lost_in_nat(way) + sum(coalesce(way.3, 0)), argMax(way, way.6).3) AS lost_between_legs,
    way -> if(is_seen_twice(way), argMin(way, way.6).4, argMax(way, way.6).4) AS lost_after_legs,
    way -> multiIf(NOT is_seen_twice(way), argMax(way.5, way.6),
        coalesce(lost_in_nat(way), 0) <= greatest(max(coalesce(way.3, 0)), 0), argMax(way.5, (coalesce(way.3, 0), way.1)),
        max(length(way.2)) = 1, arrayConcat(argMax(way.2, way.6), argMin(way.2, way.6)), []) AS worst_link,
    taps -> arraySort(groupUniqArrayArray(taps)) AS union_of,
    taps -> ['none', 'one', 'several'][least(length(taps), 2) + 1] AS visibility_of,
    arrayFilter(reason -> has(groupUniqArrayArray(partial_reasons), reason),
        ['tap_gap', 'evicted', 'after_eviction', 'overflow', 'state_lost', 'ambiguous', 'earlier_tap_gap', 'tap_behind', 'after_gap', 'unwatched', 'skipped_tunnel']) AS reasons
SELECT
    -- A tuple keeps argMax from passing over a null.
    COLUMNS('^((client|server)_(ip|port)|roles_guessed|client_isn)$') APPLY (cell -> argMax(tuple(cell), is_inside).1),
    min(first_seen), max(last_seen), argMax(handshake, is_inside), argMax(ending, is_inside), argMin(path, is_inside),
    toBool(notEmpty(reasons)), reasons, union_of(missing_taps),
    COLUMNS('rtt_') APPLY (cell -> argMax(tuple(cell), is_inside).1),
    COLUMNS('^c2s_sight') APPLY sum,
    COLUMNS('^c2s_(packets|bytes)$') APPLY (cell -> argMax(cell, c2s.6)),
    union_of(c2s_taps), visibility_of(union_of(c2s_taps)),
    COLUMNS('^c2s_(re.*|spurious.*|unclassified|gap.*|lost_before_tap)$') APPLY (cell -> argMax(tuple(cell), c2s.6).1),
    lost_between_legs(c2s), lost_after_legs(c2s), worst_link(c2s),
    COLUMNS('^c2s_(zero_windows|.*_seq)$') APPLY (cell -> argMax(tuple(cell), c2s.6).1),
    COLUMNS('^s2c_sight') APPLY sum,
    COLUMNS('^s2c_(packets|bytes)$') APPLY (cell -> argMax(cell, s2c.6)),
    union_of(s2c_taps), visibility_of(union_of(s2c_taps)),
    COLUMNS('^s2c_(re.*|spurious.*|unclassified|gap.*|lost_before_tap)$') APPLY (cell -> argMax(tuple(cell), s2c.6).1),
    lost_between_legs(s2c), lost_after_legs(s2c), worst_link(s2c),
    COLUMNS('^s2c_(zero_windows|.*_seq)$') APPLY (cell -> argMax(tuple(cell), s2c.6).1),
    argMax(tuple(resumed_from), is_inside).1,
    multiIf(empty(reasons), NULL, NOT hasAll(['tap_gap', 'tap_behind', 'after_gap', 'unwatched', 'skipped_tunnel'], reasons)
        OR (hasAny(union_of(missing_taps), union_of(arrayConcat(c2s_taps, s2c_taps))) AND (hasAny(['tap_gap', 'tap_behind'], reasons)
            OR argMax(coalesce(c2s_gap_bytes, 0), c2s.6) > 0 OR argMax(coalesce(s2c_gap_bytes, 0), s2c.6) > 0)),
        'own_taps', has(reasons, 'after_gap'), 'origin', 'other_taps'),
    any(nat), min(leg), any(nat_end), sum(pieces),
    any(if(is_inside, NULL, near_ip)), any(if(is_inside, NULL, near_port)),
    nullIf(argMin(far_ip, is_inside), argMax(far_ip, is_inside)),
    lost_in_nat(c2s), lost_in_nat(s2c), any(why_unpaired), any(possible_legs)
FROM paired_legs GROUP BY pair;

-- One row per connection, as `crosstap records --joined` gives it.
CREATE OR REPLACE VIEW connections AS
SELECT *, NULL AS public_ip, NULL AS public_port, NULL AS nat64_ip, NULL AS c2s_lost_in_nat, NULL AS s2c_lost_in_nat,
    NULL AS unpaired, [] AS candidates
FROM folded_records WHERE nat IS NULL
UNION ALL SELECT * FROM joined_legs;
