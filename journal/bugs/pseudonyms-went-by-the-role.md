# A NAT's addresses were shipped bare

**Found by** a tester, a model that wrote none of the code.

**How it showed.** With the manual's `--subscribers`, 50 of 50 calls to a pool address shipped it bare. If `--subscribers` lacked the NAT's inside, subscribers were bare too in calls to
`bypass` servers or the pool. Behind a NAT64 whose prefix is no /96, or the well-known prefix with no NAT declared, a subscriber's IPv4 address stayed readable within the IPv6 one.
With an IPv6 pool, 50 connections gave 100 unpaired rows.

**Cause.** The shipper did not know the NATs' prefixes. It guessed from the record's leg: one end is the NAT's, and an IPv6 far end is a NAT64's of 96 bits.

**Fix.** Each record file states the declared prefixes in its footer, and the address alone decides. Such a pseudonym can equal another host's real address, so a table's row says
how each end was hidden. A file of 0.9.0 states nothing. If it has a leg, all its addresses get pseudonyms.

| Option | Why not |
|---|---|
| Refuse `--subscribers` that lack a NAT's prefixes | Declaring a NAT would stop the shipper, and other prefixes take a new table |
| Keep the pseudonym within the pool's prefix | It changes the pseudonyms that users have stored, and a pool may be one address |
| One list in the sink, or an option of the shipper | A repeat in Kafka could differ from its first copy, and the option can be forgotten |
| In an old file, hide what any of its legs shows | A subscriber with only untranslated traffic in that file stays bare |

**Test.** `a_nats_address_has_one_pseudonym_in_every_role_by_which_it_is_found_and_its_legs_join`, and
`a_released_file_with_legs_leaks_nothing_and_its_released_rows_are_still_found`. Its sample `0.9.0-nat` is what 0.9.0 made of the first test's connections.

**Cost.** A footer key, and two columns of a byte. A file of 0.9.0 is decoded twice, and if it has legs its servers are hidden too. One without any leg cannot show that a NAT was declared.

## Files of 0.9.0

A tester found two bugs that the fix had brought.

- The legs of a NAT64 with a /64 no longer joined, since every far end was taken for a /96. The zeros after the IPv4 address now tell the length. The released file's test checks that join.
  A server whose own address ends with a zero can give too short a length. Its legs then stay apart, and nothing is bare.
- A server is hidden in an old file with a leg, and real in any other file, so 100 connections with a piece in each gave 200 joined rows. This is open:
  `a_server_has_one_form_in_released_files_with_and_without_legs`. A cure needs the NATs' prefixes from outside the file, or a join that undoes the forms, and was not tried.
  The fix stays, since a subscriber's address that has leaked cannot be taken back.
