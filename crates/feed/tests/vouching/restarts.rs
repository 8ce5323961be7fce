//! The same holds if the tap gets a new agent, which knows only what the cluster has noted.

use crosstap_packet::TrafficSource;
use crosstap_protocol::ids::ShardId;
use crosstap_protocol::messages::{BusySources, Hello, NodeAddress, ShardAck, ToNode, ToTap};
use crosstap_protocol::tap_buffer::{Capacity, TapBuffer};
use crosstap_protocol::turn::Turn;
use crosstap_timing::SteadyTime;

use super::*;

/// Runs an agent for this time. Returns the gaps that it sends, the busy sources of its last heartbeat, and its batches.
pub fn run_agent(
    case: Case,
    frames: &[Captured],
    span_ms: Range<u64>,
    mut busy: BusySources,
) -> (Vec<Range<CaptureTime>>, BusySources, Vec<Batch>) {
    let (mut feed, now) = (case.feed(), SteadyTime::ZERO);
    let hello = Hello { feed: 1, live: true, shards: 1, step: STEP, max_skew: STEP, span: None };
    let node = NodeAddress { name: "n".into(), address: "n".into() };
    let mut buffer = TapBuffer::new(hello, vec![node.clone()], Capacity::fixed(1 << 30));
    buffer.handle_connected(0);
    let welcome = ToTap::Welcome {
        took_over: span_ms.start > 0,
        has_predecessor: span_ms.start > 0,
        from: CaptureTime::ZERO,
        given_up: CaptureTime::ZERO,
        until: None,
        nodes: vec![node],
        version: 0,
        max_lag: Micros::ZERO,
    };
    let ack = ShardAck {
        shard: ShardId(0),
        assigned_version: 1,
        committed: CaptureTime::ZERO,
        refused: Default::default(),
        tier: Default::default(),
    };
    for message in [ToTap::Busy { busy: busy.clone(), revision: 1 }, welcome, ToTap::ShardAcks(vec![ack])] {
        buffer.handle_message(0, message, now);
    }
    advance(&mut feed, at(span_ms.start));
    let (mut all, began) = (Vec::new(), at(span_ms.start));
    for from_ms in span_ms.step_by(100) {
        feed.inherit_sources(buffer.expected.inherited(), began);
        let batches = case.play(&mut feed, frames, from_ms..from_ms + 100);
        let sources = feed.owing_sources(at(from_ms + 100));
        buffer.expected.handle_seen(feed.first_frames(), sources);
        all.extend(batches.clone());
        batches.into_iter().for_each(|batch| buffer.push(batch, now));
    }
    let mut gaps = Vec::new();
    while let Some(message) = buffer.poll_transmit(0, now) {
        match message {
            ToNode::Heartbeat(beat) => busy = beat.busy.unwrap(),
            ToNode::Ask(ask) => buffer.handle_message(
                0,
                ToTap::Turn { turn: Turn::new(ask.step_bytes), waited: Micros::ZERO },
                now,
            ),
            ToNode::Data(data) => {
                gaps.extend(data.parts[0].gaps.missed.within(CaptureTime::ZERO..CaptureTime::MAX))
            }
            _ => {}
        }
    }
    (gaps, busy, all)
}

#[test]
fn a_new_agent_goes_on_with_the_gap_of_a_source_that_was_busy_or_dark() {
    for case in Case::all().filter(|case| case.input != Input::File) {
        for (restart_ms, faulty_ms) in [
            (6000, 6000..15_000),
            (7000, 6000..END_MS),
            (11_000, 6000..15_000),
            (6000, 7000..15_000),
            (6000, 0..0),
        ] {
            let frames = case.capture(Fault::Absent, &faulty_ms);
            let (earlier, busy, _) = run_agent(case, &frames, 0..restart_ms, BusySources::default());
            let (later, _, _) = run_agent(case, &frames, restart_ms..END_MS, busy);
            // The shards had the first agent's batches up to here.
            let had = at(if faulty_ms.is_empty() { restart_ms } else { restart_ms.min(faulty_ms.start) });
            let gaps =
                Vec::from_iter(later.into_iter().map(|gap| gap.start.max(had)..gap.end).chain(earlier));
            case.assert_gaps(&gaps, &faulty_ms, restart_ms);
        }
    }
}

#[test]
fn a_busy_source_is_expected_after_short_pauses_and_not_after_its_connections_have_ended() {
    let case = Case { mirror: MIRRORS[0], background: Background::Nothing, input: Input::Interface };
    for (last_ms, is_expected) in [(12_000, true), (8000, false)] {
        let mut frames = case.capture(Fault::Absent, &(last_ms..END_MS));
        let pauses_ms = [3000..3100, last_ms - 4000..last_ms - 3500, last_ms - 1500..last_ms - 1000];
        frames.retain(|frame| !pauses_ms.iter().any(|pause| pause.contains(&frame.ms)));
        const FLAGS_AT: usize = 47;
        frames
            .iter_mut()
            .filter(|frame| frame.ms >= 7400 && !is_expected)
            .for_each(|fin| fin.data[FLAGS_AT] |= 1);
        let (_, busy, _) = run_agent(case, &frames, 0..12_000, BusySources::default());
        assert_eq!(!busy.sources.is_empty(), is_expected);
    }
}

#[test]
fn stray_frames_and_short_returns_end_no_darkness_in_a_new_agent() {
    for case in Case::all().filter(|case| case.input != Input::File && case.background == Background::Nothing)
    {
        // The mirror fails before the restart, or with it.
        for (restart_ms, faulty_ms) in [(11_000, 6000..20_000), (13_100, 6000..20_000), (6000, 6000..20_000)]
        {
            for frames in with_false_returns(case, &faulty_ms) {
                let (earlier, busy, _) = run_agent(case, &frames, 0..restart_ms, BusySources::default());
                let (later, ..) = run_agent(case, &frames, restart_ms..END_MS, busy);
                let later = later.into_iter().map(|gap| gap.start.max(at(faulty_ms.start))..gap.end);
                case.assert_gaps(&Vec::from_iter(later.chain(earlier)), &faulty_ms, restart_ms);
            }
        }
    }
}

#[test]
fn tunnels_that_turn_out_to_be_traffic_or_are_drained_do_not_keep_a_new_agent_dark() {
    let case = Case { mirror: ("VXLAN", VXLAN, 1), background: Background::Nothing, input: Input::Interface };
    let changes: [fn(&mut Captured); 2] =
        [|frame| frame.data[33] += u8::from(frame.ms == 9000), |frame| frame.data = datagram(ROUTER, 3784)];
    for (number, change) in changes.into_iter().enumerate() {
        let mut frames = case.capture(Fault::Absent, &(0..0));
        frames.iter_mut().filter(|frame| frame.ms >= 6000).for_each(change);
        let (_, busy, _) = run_agent(case, &frames, 0..6000, BusySources::default());
        let (gaps, _, _) = run_agent(case, &frames, 6000..END_MS, busy);
        assert!(gaps.iter().all(|gap| gap.end <= at(6000)), "change {number}");
    }
}

#[test]
fn a_switchs_own_frames_hide_no_dead_mirror_whose_tunnel_ends_at_the_host() {
    let bpdu = [&[1, 0x80, 0xc2, 0, 0, 0][..], &[2; 6], &[0, 38, 0x42, 0x42, 3], &[0; 43]].concat();
    for (wrap, input) in [(VXLAN, Input::Interface), (PLAIN_GRE, Input::Stretches), (VXLAN, Input::Pipe)] {
        let (case, faulty_ms) =
            (Case { mirror: ("", wrap, 1), background: Background::Nothing, input }, 6000..18_000);
        let mut frames = case.capture(Fault::Absent, &faulty_ms);
        frames.iter_mut().for_each(|frame| frame.is_hosts = case.knows_direction());
        let hello = |ms| Captured { ms, link_type: link_type::ETHERNET, data: bpdu.clone(), is_hosts: false };
        frames.extend((1..END_MS).step_by(2000).map(hello));
        frames.sort_by_key(|frame| frame.ms);
        for restart_ms in [11_000, END_MS - 1000] {
            let (earlier, busy, _) = run_agent(case, &frames, 0..restart_ms, BusySources::default());
            let (later, ..) = run_agent(case, &frames, restart_ms..END_MS, busy);
            let later = later.into_iter().map(|gap| gap.start.max(at(restart_ms))..gap.end);
            case.assert_gaps(&Vec::from_iter(later.chain(earlier)), &faulty_ms, restart_ms);
        }
    }
}

#[test]
fn a_tap_that_an_earlier_release_left_dark_stays_so_until_it_shows_tcp() {
    let case =
        Case { mirror: ("ERSPAN II", ERSPAN_II, 1), background: Background::Arp, input: Input::Interface };
    let busy = BusySources { sources: [TrafficSource::Any].into(), ..BusySources::default() };
    let (gaps, ..) = run_agent(case, &case.capture(Fault::Absent, &(0..9000)), 0..END_MS, busy);
    case.assert_gaps(&gaps, &(0..9000), "an upgrade");
}

/// A link with asymmetric routes, one side of which is lost in this time.
fn two_sides(case: Case, lost_ms: &Range<u64>) -> Vec<Captured> {
    let mut frames = case.capture(Fault::Absent, &(0..0));
    frames.iter_mut().for_each(|frame| frame.data[5] = 9);
    let mut back = case.capture_of(|_, number| segment(9, 100 + (number % 23) as u8), Fault::Absent, lost_ms);
    back.iter_mut().for_each(|frame| frame.data[5] = ROUTER);
    frames.extend(back);
    frames.retain(|frame| frame.data[23] == TCP);
    frames.sort_by_key(|frame| frame.ms);
    frames
}

fn last_lost_direction(batches: Vec<Batch>) -> Option<Range<CaptureTime>> {
    batches.into_iter().flat_map(|batch| batch.lost_directions).last().map(|lost| lost.span)
}

#[test]
fn a_new_agent_goes_on_with_a_lost_side_of_a_link_until_that_is_back() {
    for input in [Input::Pipe, Input::Interface, Input::Stretches] {
        let case = Case { mirror: MIRRORS[0], background: Background::Nothing, input };
        let frames = two_sides(case, &(5000..15_000));
        let (_, busy, earlier) = run_agent(case, &frames, 0..10_000, BusySources::default());
        let (_, busy, later) = run_agent(case, &frames, 10_000..END_MS, busy);
        let [earlier, later] = [earlier, later].map(|batches| last_lost_direction(batches).unwrap());
        assert!((at(4800)..at(5000)).contains(&earlier.start) && later.start == earlier.start, "{input:?}");
        assert!((at(15_000)..at(18_500)).contains(&later.end), "{input:?}: {later:?}");
        assert!(!busy.sources.iter().any(|source| matches!(source, TrafficSource::LostPart { .. })));
    }
}

#[test]
fn a_new_agent_finds_a_side_that_was_lost_just_before_it_began() {
    for (lost_ms, expected) in
        [(9000..END_MS, Some(at(10_000))), (10_000..END_MS, Some(at(10_000))), (0..0, None)]
    {
        let case = Case { mirror: MIRRORS[0], background: Background::Nothing, input: Input::Interface };
        let frames = two_sides(case, &lost_ms);
        let (_, busy, _) = run_agent(case, &frames, 0..10_000, BusySources::default());
        let (.., later) = run_agent(case, &frames, 10_000..END_MS, busy);
        assert_eq!(last_lost_direction(later).map(|span| span.start), expected);
    }
}

#[test]
fn a_new_agent_finds_a_side_that_is_lost_in_its_first_seconds() {
    for lost_ms in (10_100..14_000).step_by(350) {
        let case = Case { mirror: MIRRORS[0], background: Background::Nothing, input: Input::Interface };
        let frames = two_sides(case, &(lost_ms..END_MS));
        let (_, busy, _) = run_agent(case, &frames, 0..10_000, BusySources::default());
        let (.., later) = run_agent(case, &frames, 10_000..END_MS, busy);
        let lost = last_lost_direction(later).unwrap_or_else(|| panic!("a loss at {lost_ms} ms is missed"));
        assert!((at(lost_ms - 200)..at(lost_ms)).contains(&lost.start), "{lost_ms}: {lost:?}");
    }
}

#[test]
fn a_new_agent_does_not_expect_a_side_that_is_drained() {
    let case = Case { mirror: MIRRORS[0], background: Background::Nothing, input: Input::Interface };
    let (mut frames, mut bfd) = (two_sides(case, &(5000..END_MS)), datagram(9, 3784));
    bfd[5] = ROUTER;
    let hello = |ms| Captured { ms, link_type: link_type::ETHERNET, data: bfd.clone(), is_hosts: false };
    frames.extend((1..END_MS).step_by(300).map(hello));
    frames.sort_by_key(|frame| frame.ms);
    let (_, busy, earlier) = run_agent(case, &frames, 0..12_000, BusySources::default());
    let (.., later) = run_agent(case, &frames, 12_000..END_MS, busy);
    assert_eq!([earlier, later].map(last_lost_direction), [None, None]);
}

#[test]
fn a_new_agent_finds_a_direction_that_one_of_its_mirrors_lost_just_before_it_began() {
    for (lost_ms, is_lost) in [(9000, true), (END_MS, false)] {
        let case = Case { mirror: MIRRORS[5], background: Background::Nothing, input: Input::Interface };
        let mut frames = Vec::new();
        for (ms, sender) in (0..END_MS).step_by(20).flat_map(|ms| [(ms, 1), (ms, 2)]) {
            for (turn, is_clients) in (0..5).flat_map(|turn| [(turn, true), (turn, false)]) {
                let data =
                    ERSPAN_I(sender, 0, &of_download(2000 + ms as u16 + u16::from(sender), is_clients, turn));
                let ms = ms + 50 * u64::from(turn);
                if is_clients || sender == 1 || ms < lost_ms {
                    frames.push(Captured { ms, link_type: link_type::ETHERNET, data, is_hosts: false });
                }
            }
        }
        frames.sort_by_key(|frame| frame.ms);
        let (_, busy, _) = run_agent(case, &frames, 0..10_000, BusySources::default());
        let (.., later) = run_agent(case, &frames, 10_000..END_MS - 1000, busy);
        assert_eq!(last_lost_direction(later).is_some(), is_lost);
    }
}

#[test]
fn a_side_is_watched_however_small_its_share_of_the_packets() {
    for input in [Input::Pipe, Input::Interface, Input::Stretches] {
        let case = Case { mirror: MIRRORS[0], background: Background::Nothing, input };
        let mut frames = two_sides(case, &(5000..12_000));
        let heavy = |at: u64| Captured {
            ms: at / 20,
            link_type: link_type::ETHERNET,
            data: segment(5, at as u8),
            is_hosts: false,
        };
        frames.extend((0..20 * 18_000).map(heavy));
        frames.sort_by_key(|frame| frame.ms);
        let lost =
            last_lost_direction(case.play(&mut case.feed(), &frames, 0..18_000)).expect("it is not noticed");
        assert!((at(4800)..at(5000)).contains(&lost.start) && lost.end < at(15_500), "{input:?}: {lost:?}");
    }
}
