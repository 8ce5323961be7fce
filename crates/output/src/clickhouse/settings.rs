//! Overrides the settings of a server or a user's profile that would cut an answer short or double a row.
//!
//! A server refuses a setting that it does not know, and any change by a read-only user. So only those are sent that it
//! has, with another value. If it refuses one of those, its error names it.

use clickhouse::Client;
use clickhouse::error::Error;

use super::replicas::LATEST_PARTS;

/// Lets all of a query see the same parts.
const ONE_SNAPSHOT: (&str, &str) = ("enable_shared_storage_snapshot_in_query", "1");
/// Ends a query whose client has left. It acts only on a read-only one.
const END_WITH_CLIENT: (&str, &str) = ("cancel_http_readonly_queries_on_client_close", "1");
const READ_ONLY: (&str, &str) = ("readonly", "2");
const IN_CLOUD: (&str, &str) = ("cloud_mode", "1");
/// Part of the name of each setting that lets a limit end an answer in silence.
const OVERFLOW_MODE: &str = "overflow_mode";

const FOR_WHOLE_ANSWERS: [(&str, &str); 9] = [
    ("page", "0"),
    ("select", ""),
    ("filter", ""),
    ("order", ""),
    ("sort", ""),
    ("additional_result_filter", ""),
    ("additional_table_filters", "{}"),
    ("partial_result_on_first_cancel", "0"),
    ("empty_result_for_aggregation_by_empty_set", "0"),
];
const FOR_ONE_WHOLE_INSERT: [(&str, &str); 4] = [
    ("async_insert", "0"),
    ("insert_deduplicate", "1"),
    ("deduplicate_insert", "enable"),
    ("use_strict_insert_block_limits", "0"),
];

/// The name and value of each setting that matters, and whether the user may not change it.
pub struct Profile(Vec<(String, String, bool)>);

impl Profile {
    pub async fn read(client: &Client) -> Result<Profile, Error> {
        let named = [
            &FOR_WHOLE_ANSWERS[..],
            &FOR_ONE_WHOLE_INSERT,
            &[ONE_SNAPSHOT, END_WITH_CLIENT, READ_ONLY, IN_CLOUD, LATEST_PARTS],
        ];
        // The answer is one row, which no limit can cut.
        let query = unlimited(client)
            .query(
                "SELECT groupArray((name, value, toBool(readonly))) FROM system.settings \
                 WHERE has(?, name) OR position(name, ?) > 0",
            )
            .bind(Vec::from_iter(named.concat().into_iter().map(|(name, _)| name)))
            .bind(OVERFLOW_MODE);
        let settings = query.fetch_all::<Vec<_>>().await?.pop().filter(|settings| !settings.is_empty());
        settings.map(Profile).ok_or_else(|| {
            Error::SchemaMismatch(
                "the user's profile hides rows, by a setting such as `page` or `timeout_overflow_mode`"
                    .into(),
            )
        })
    }

    pub fn for_shipping(&self, client: &Client) -> Client {
        self.overriding(self.for_whole_answers(client), &FOR_ONE_WHOLE_INSERT)
    }

    /// A search is right without the settings that only spare the server, so a user who may not make them does without.
    pub fn for_searching(&self, client: &Client) -> Client {
        let sparing =
            [ONE_SNAPSHOT, END_WITH_CLIENT, READ_ONLY].into_iter().filter(|&setting| self.allows(setting));
        self.overriding(self.for_whole_answers(client), &Vec::from_iter(sparing))
    }

    /// Whether all of a search sees the same parts.
    pub fn has_one_snapshot(&self) -> bool {
        self.allows(ONE_SNAPSHOT)
    }

    fn for_whole_answers(&self, client: &Client) -> Client {
        let modes = self.0.iter().filter(|(name, ..)| name.contains(OVERFLOW_MODE));
        let wanted = modes.map(|(name, ..)| (name.as_str(), "throw")).chain(FOR_WHOLE_ANSWERS);
        let is_in_cloud = self.0.iter().any(|(name, value, _)| (name.as_str(), value.as_str()) == IN_CLOUD);
        let wanted = wanted.chain(is_in_cloud.then_some(LATEST_PARTS));
        self.overriding(unlimited(client), &Vec::from_iter(wanted))
    }

    fn allows(&self, (wanted_name, wanted): (&str, &str)) -> bool {
        self.0.iter().any(|(name, value, is_fixed)| name == wanted_name && (value == wanted || !is_fixed))
    }

    fn overriding(&self, client: Client, wanted: &[(&str, &str)]) -> Client {
        let differing =
            wanted.iter().filter(|(name, value)| self.0.iter().any(|own| own.0 == *name && own.1 != *value));
        differing.fold(client, |client, &(name, value)| client.with_setting(name, value))
    }
}

/// A server shows the first two as 0 whatever they are, and the cache would spoil the question for the others. Every server knows
/// these, and any user may leave a setting as it is.
fn unlimited(client: &Client) -> Client {
    client.clone().with_setting("limit", "0").with_setting("offset", "0").with_setting("use_query_cache", "0")
}
