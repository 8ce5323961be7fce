//! The options that choose a sink, its rows and their columns.

use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;

use crate::harness::*;

/// A cluster's directory, whose sink has generated traffic.
struct Site(TempDir);

impl Site {
    fn new() -> Site {
        let site = Site(tempfile::tempdir().unwrap());
        succeed(&mut site.command("init cluster --node n1=127.0.0.1:7400 --tap east"));
        succeed(&mut site.command("gen carrier,seed=5,taps=2,pps=2k,duration=2s --out captures"));
        let captures = captures(&site.0.path().join("captures"));
        succeed(site.command("analyze --out cluster/records").args(captures));
        site
    }

    fn command(&self, words: &str) -> Command {
        let mut command = crosstap(words);
        command.current_dir(self.0.path()).env("CROSSTAP_CONFIG", "cluster");
        command
    }

    fn rows(&self, words: &str) -> Vec<Value> {
        let output = self.command(&format!("{words} --format jsonl")).output().unwrap();
        assert!(output.status.success(), "{words}: {}", String::from_utf8_lossy(&output.stderr));
        serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect()
    }

    fn write(&self, name: &str, text: &str) {
        std::fs::write(self.0.path().join(name), text).unwrap();
    }
}

#[test]
fn the_configuration_names_the_sink_and_any_columns_can_be_chosen() {
    let site = Site::new();
    for (question, key) in [("report rtt", "tap"), ("records", "client_ip"), ("records --joined", "pieces")] {
        let whole = site.rows(&format!("{question} cluster/records"));
        assert!(whole.iter().any(|row| row["rtt_min_us"].is_u64()), "{question}");
        assert_eq!(site.rows(question), whole);
        assert_eq!(site.rows(&format!("{question} --config cluster")), whole);
        let in_millis = |row: &Value| Value::from(row["rtt_min_us"].as_f64().map(|micros| micros / 1000.0));
        let expected =
            whole.iter().map(|row| serde_json::json!({"rtt_min_ms": in_millis(row), key: row[key]}));
        assert_eq!(site.rows(&format!("{question} --columns rtt_min_ms,{key}")), Vec::from_iter(expected));
        let table = succeed(&mut site.command(&format!("{question} --ms --limit 1")));
        assert!(table.contains(" rtt_min_ms ") && !table.contains("_us"), "{table}");
        fail_with(
            &mut site.command(&format!("{question} --columns rtt")),
            "no column \"rtt\". These rows have",
        );
        fail_with(&mut site.command(&format!("{question} --columns {key},{key}")), "named twice");
        fail_with(site.command(question).env_remove("CROSSTAP_CONFIG"), "name a sink");
    }
}

#[test]
fn records_are_found_by_group_system_and_initial_sequence_number() {
    let site = Site::new();
    let all = site.rows("records");
    let last = all.iter().rfind(|row| row["client_isn"].is_u64()).unwrap();
    let having = |column: &str| Vec::from_iter(all.iter().filter(|row| row[column] == last[column]).cloned());
    let [client, server] = ["client_ip", "server_ip"].map(|column| last[column].as_str().unwrap());
    site.write("cluster/groups", &format!("0.0.0.0/0 others\n::/0 others\n{client} gold\n"));
    site.write("systems", &format!("{server} {server} 64500\n"));
    fail_with(&mut site.command("records --group gold"), "give --prefix-groups: the configuration has no");
    let config = std::fs::read_to_string(site.0.path().join("cluster/crosstap.toml")).unwrap();
    site.write("cluster/crosstap.toml", &format!("prefix-groups = \"groups\"\n{config}"));

    assert_eq!(site.rows("records --group gold"), having("client_ip"));
    assert_eq!(site.rows("records --group gold --limit 1"), having("client_ip")[..1]);
    assert_eq!(site.rows("records --asn AS64500 --autonomous-systems systems"), having("server_ip"));
    assert_eq!(site.rows(&format!("records --isn {}", last["client_isn"])), having("client_isn"));
    assert!(having("server_ip").len() < all.len());
    fail_with(&mut site.command("records --group silver"), "no group \"silver\". Its groups: ");
}
