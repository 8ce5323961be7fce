use crosstap_report::text::{RowPrinter, TextFormat, Value};

fn table(width: Option<usize>, rows: i64) -> String {
    let mut text = Vec::new();
    let columns = ["tap", "lost_before_tap", "lost_after_tap"].map(String::from).to_vec();
    let mut printer = RowPrinter::new(&mut text, TextFormat::Table, columns).unwrap();
    printer.fit(width, 1);
    for row in 1..=rows {
        printer.print(&[Value::Text("east".into()), Value::Number(row), Value::Number(-row)]).unwrap();
    }
    printer.finish().unwrap();
    String::from_utf8(text).unwrap()
}

#[test]
fn a_table_folds_no_more_than_its_screen_needs() {
    let plain = "tap   lost_before_tap  lost_after_tap\neast                1              -1\n";
    assert_eq!([table(None, 1), table(Some(37), 1)], [plain; 2]);
    let stacked =
        ["        lost_   lost_", "      before_  after_", "tap       tap     tap", "east        1      -1"];
    assert_eq!(table(Some(21), 1).lines().collect::<Vec<_>>(), stacked);
    let first = ["        lost_", "      before_", "tap       tap", "east        1", ""];
    let second = ["       lost_", "      after_", "tap      tap", "east      -1"];
    assert_eq!(table(Some(20), 1).lines().collect::<Vec<_>>(), [&first[..], &second].concat());
}

#[test]
fn a_long_table_keeps_every_value_on_any_screen() {
    for width in [None, Some(1), Some(20), Some(21)] {
        for rows in [0, 1000, 2005] {
            let text = table(width, rows);
            let mut values: Vec<i64> = text.split_whitespace().filter_map(|word| word.parse().ok()).collect();
            values.sort_unstable();
            assert!(values.into_iter().eq((-rows..0).chain(1..=rows)), "{rows} rows in {width:?}");
        }
    }
}
