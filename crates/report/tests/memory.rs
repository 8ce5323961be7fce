//! How much memory a report takes. This is a program of its own, since it watches every allocation.

#![allow(unsafe_code, reason = "an allocator that watches sizes")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering};

use crosstap_export::layout::minute_start;
use crosstap_export::summary::HealthSample;
use crosstap_export::{TapHealth, health_file};
use crosstap_report::{Query, ReportKind, report};
use crosstap_sink::Sink;
use crosstap_timing::MICROSECOND;

static IN_USE: AtomicUsize = AtomicUsize::new(0);
static PEAK: AtomicUsize = AtomicUsize::new(0);

struct Watched;

#[global_allocator]
static ALLOCATOR: Watched = Watched;

// SAFETY: every request is passed on to the system's allocator unchanged.
unsafe impl GlobalAlloc for Watched {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PEAK.fetch_max(IN_USE.fetch_add(layout.size(), Ordering::Relaxed) + layout.size(), Ordering::Relaxed);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        IN_USE.fetch_sub(layout.size(), Ordering::Relaxed);
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[tokio::test]
async fn a_report_does_not_keep_the_health_samples_of_its_range() {
    const MINUTES: usize = 2000;
    let dir = tempfile::tempdir().unwrap();
    let taps = Vec::from_iter((0..140).map(|tap| TapHealth { tap: tap.to_string(), ..TapHealth::default() }));
    for minute in 0..MINUTES as u64 {
        let file = health_file("n1", minute_start(minute) + MICROSECOND, &taps);
        let path = dir.path().join(file.path);
        std::fs::create_dir_all(path.parent().unwrap())
            .and_then(|()| std::fs::write(path, file.bytes))
            .unwrap();
    }
    let sink = Sink::open(dir.path().to_str().unwrap()).unwrap();
    for kind in [ReportKind::Loss, ReportKind::Taps] {
        report(&sink, kind, &Query::default()).await.unwrap();
    }
    let (peak, samples) = (PEAK.load(Ordering::Relaxed), MINUTES * taps.len() * size_of::<HealthSample>());
    assert!(peak < samples / 3, "{peak} bytes, where the samples have {samples}");
}
