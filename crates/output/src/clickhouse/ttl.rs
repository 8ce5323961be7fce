//! A table's TTL rules, read from its definition as the server prints it.

use std::time::Duration;

use siphasher::sip::SipHasher;

/// What follows a rule's time if the rule keeps the rows.
const KEEPING: [&str; 3] = [" RECOMPRESS ", " TO DISK ", " TO VOLUME "];
/// The same, if it removes only some of them.
const SELECTING: [&str; 2] = [" WHERE ", " GROUP BY "];
/// A server notes when rows expire in 32 bits.
const NEVER: u32 = u32::MAX;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct TtlRules(Vec<String>);

impl TtlRules {
    /// From the table's `engine_full`.
    pub fn parse(engine: &str) -> TtlRules {
        let Some((_, clause)) = split(engine, " TTL ") else { return TtlRules::default() };
        let (mut rules, mut rest) = (Vec::new(), before(clause, &[" SETTINGS "]));
        while let Some((rule, later)) = split(rest, ", ") {
            rules.push(rule.to_owned());
            rest = later;
        }
        rules.push(rest.to_owned());
        TtlRules(rules)
    }

    /// The same rules, with `keep` in place of the one that deletes every row. A table has at most one such.
    pub fn keeping(&self, keep: Duration) -> TtlRules {
        let (mut rules, own) = (self.0.clone(), format!("last_seen + toIntervalSecond({})", keep.as_secs()));
        match rules.iter_mut().find(|rule| deletes_all(rule)) {
            Some(rule) => *rule = own,
            None => rules.push(own),
        }
        TtlRules(rules)
    }

    /// Only those that remove rows. The others can name what another server lacks, such as a disk.
    pub fn retention(&self) -> TtlRules {
        TtlRules(self.removing().cloned().collect())
    }

    /// Their part of a table's definition.
    pub fn clause(&self) -> String {
        if self.0.is_empty() { String::new() } else { format!(" TTL {}", self.in_sql()) }
    }

    pub fn in_sql(&self) -> String {
        self.0.join(", ")
    }

    pub fn checksum(&self) -> u64 {
        SipHasher::new().hash(self.in_sql().as_bytes()) & 0xffff_ffff
    }

    /// A condition on `last_seen` alone, under which the table deletes a row, whatever its `other_columns` hold.
    pub fn surely_expired(&self, other_columns: &[&str]) -> String {
        let rule = self.0.iter().find(|rule| deletes_all(rule));
        rule.and_then(|time| has_come(time, other_columns)).unwrap_or("false".into())
    }

    /// A condition on `last_seen` alone, without which the table keeps a row, whatever its `other_columns` hold.
    pub fn maybe_expired(&self, other_columns: &[&str]) -> String {
        self.removing().fold("false".into(), |others, rule| {
            others + " OR " + has_come(before(rule, &SELECTING), other_columns).as_deref().unwrap_or("true")
        })
    }

    /// Whether it takes one of the `other_columns` to know when the table deletes a row.
    pub fn selects_rows(&self, other_columns: &[&str]) -> bool {
        self.removing().any(|rule| !deletes_all(rule) || has_come(rule, other_columns).is_none())
    }

    /// The second at which the table deletes a row, as an expression of its columns.
    pub fn deletion_time(&self) -> String {
        self.removing().fold(format!("toInt64({NEVER})"), |others, rule| {
            let time = format!("toInt64(toDateTime64({}, 0))", before(rule, &SELECTING));
            let condition = split(rule, " WHERE ").map_or("true", |(_, rest)| before(rest, &SELECTING));
            format!("least({others}, if(ifNull(({condition}) AND {time} > 0, false), {time}, {NEVER}))")
        })
    }

    fn removing(&self) -> impl Iterator<Item = &String> {
        self.0.iter().filter(|rule| before(rule, &KEEPING) == *rule)
    }
}

fn deletes_all(rule: &str) -> bool {
    before(before(rule, &KEEPING), &SELECTING) == rule
}

/// `None` if the time depends on one of the `unknown` columns.
fn has_come(time: &str, unknown: &[&str]) -> Option<String> {
    let mut words = time.split(|sign: char| !sign.is_ascii_alphanumeric() && sign != '_');
    // A time of zero means never.
    (!words.any(|word| unknown.contains(&word)))
        .then(|| format!("toInt64(toDateTime64({time}, 0)) BETWEEN 1 AND toInt64(now())"))
}

/// The text up to the first of the `separators`.
fn before<'a>(text: &'a str, separators: &[&str]) -> &'a str {
    separators.iter().fold(text, |text, separator| split(text, separator).map_or(text, |(first, _)| first))
}

/// Splits at the first `separator` outside brackets and quotations.
fn split<'a>(text: &'a str, separator: &str) -> Option<(&'a str, &'a str)> {
    let (mut signs, mut depth, mut quote) = (text.char_indices(), 0, None);
    while let Some((at, sign)) = signs.next() {
        match (quote, sign) {
            (Some(_), '\\') => _ = signs.next(),
            (Some(_), _) => quote = quote.filter(|&opening| opening != sign),
            (None, '\'' | '`' | '"') => quote = Some(sign),
            (None, '(' | '[') => depth += 1,
            (None, ')' | ']') => depth -= 1,
            (None, _) if depth == 0 && text[at..].starts_with(separator) => {
                return Some((&text[..at], &text[at + separator.len()..]));
            }
            (None, _) => {}
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    const OTHERS: &str = r"last_seen + toIntervalSecond(1) RECOMPRESS CODEC(Delta(8), ZSTD(9)), last_seen + 2 TO VOLUME 'a, b', last_seen + 3 WHERE path = '\', SETTINGS ('";

    fn rules(list: &str) -> TtlRules {
        TtlRules::parse(&format!("MergeTree ORDER BY (a, b) TTL {list} SETTINGS a = 1, b = 2"))
    }

    #[test]
    fn keep_replaces_only_the_rule_that_deletes_every_row() {
        let expected = format!("{OTHERS}, last_seen + toIntervalSecond(9)");
        for list in [OTHERS, &format!("{OTHERS}, toDate(last_seen, 'UTC') + toIntervalDay(7)"), &expected] {
            assert_eq!(rules(list).keeping(Duration::from_secs(9)).in_sql(), expected);
        }
        assert_eq!(TtlRules::parse("MergeTree ORDER BY a SETTINGS b = ' TTL '"), TtlRules::default());
    }

    #[test]
    fn only_a_rule_that_deletes_every_row_by_its_last_seen_is_sure() {
        assert_eq!(rules(OTHERS).surely_expired(&["path"]), "false");
        let third = has_come("last_seen + 3", &[]).unwrap();
        assert_eq!(rules(OTHERS).maybe_expired(&["path"]), format!("false OR {third}"));
        assert_eq!(rules("last_seen + 3").surely_expired(&["path"]), third);
        assert_eq!(rules("first_seen + 3").surely_expired(&["first_seen"]), "false");
        assert_eq!(rules("first_seen + 3").maybe_expired(&["first_seen"]), "false OR true");
    }
}
