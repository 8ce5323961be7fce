//! Profiles that make no sense are refused, with the reason.

use crosstap_traffic::{Profile, Traffic};

#[test]
fn bad_profiles_name_the_fault() {
    for (text, reason) in [
        ("", "must begin with one of demo, carrier"),
        ("seed=3", "must begin with"),
        ("demo,seed", "`seed` is not NAME=VALUE"),
        ("demo,sede=3", "`sede=3`: expected one of the settings"),
        ("demo,taps=0", "`taps=0`"),
        ("demo,pps=NaN", "`pps=NaN`"),
        ("demo,pps=2X", "may end in k, M or G"),
        ("demo,loss=0.01", "a percentage"),
        ("demo,duration=10", "a duration from 1ms"),
        ("demo,start=-1", "a time before 2100"),
        ("demo,packets=2", "raise `packets`"),
        ("demo,established=40M", "lower `data` or `established`"),
        ("nat,established=5", "`reuse` below 100%"),
        ("demo,burst=1k,burst-at=1h", "after the end"),
        ("full,duration=1day", "lower `duration`"),
    ] {
        let error = text.parse::<Profile>().unwrap_err().to_string();
        assert!(error.contains(reason), "{error}");
    }
}

#[test]
fn tap_names_sort_in_index_order() {
    for taps in [1, 7, 140, 1000] {
        let names = Traffic::new(&format!("demo,taps={taps}").parse().unwrap()).tap_names();
        assert_eq!(names.len(), taps);
        assert!(names.is_sorted_by(|a, b| a < b));
    }
}
