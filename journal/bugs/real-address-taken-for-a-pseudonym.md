# A search without the key took a real address for a pseudonym

**Found by** a tester, a model that wrote none of the code, as a lead.

**How it showed.** With `--pseudonym-key` forgotten, a search for a subscriber found nothing, with status 0.

**Cause.** Those who lack the key search by pseudonym with the same words. A first fix only added a note.

**Fix.** Such a search fails if it finds nothing. One that finds rows keeps the note, since nothing shows which was meant. Refusing both would have needed a new option.

**Test.** `a_table_keeps_its_retention_and_is_searched_through_its_pseudonyms`, which had expected status 0.
