//! The hook belongs to the whole process, so the test runs itself as a child.

use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Output};

use crosstap_host::panic::{abort_unless_contained, contain};

const IS_CHILD: &str = "CROSSTAP_PANIC_TEST_CHILD";
const SIGABRT: i32 = 6;

fn run_as_child(test: &str) -> Output {
    let mut child = Command::new(std::env::current_exe().unwrap());
    child.args([test, "--nocapture"]).env(IS_CHILD, "1").current_dir(std::env::temp_dir()).output().unwrap()
}

#[test]
fn only_a_contained_panic_leaves_the_process_running() {
    if std::env::var_os(IS_CHILD).is_some() {
        abort_unless_contained(|| eprintln!("the last line"));
        let outer = contain(|| {
            println!("{:?}", contain(|| panic!("inner {}", std::hint::black_box(1))));
            panic!("outer")
        });
        println!("{outer:?}");
        // Another thread's panic is not covered, and neither is it lost in a handle that nobody reads.
        _ = contain(|| std::thread::spawn(|| panic!("elsewhere")).join());
        return;
    }
    let output = run_as_child("only_a_contained");
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(stdout.contains("Err(\"inner 1 (at crates/host/tests/abort.rs:"), "{stdout}");
    assert!(stdout.contains("Err(\"outer (at "), "{stdout}");
    assert!(stderr.contains("elsewhere") && !stderr.contains("outer"), "{stderr}");
    assert!(stderr.starts_with("the last line"), "{stderr}");
    assert_eq!(output.status.signal(), Some(SIGABRT));
}

#[test]
fn a_stalled_log_does_not_keep_a_panicked_process_alive() {
    if std::env::var_os(IS_CHILD).is_some() {
        abort_unless_contained(|| {
            std::thread::sleep(std::time::Duration::from_secs(60));
            std::process::exit(0)
        });
        panic!("unheard");
    }
    assert_eq!(run_as_child("a_stalled_log").status.signal(), Some(SIGABRT));
}
