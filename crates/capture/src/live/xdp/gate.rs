//! The program in the driver, which all agents of a port share. It stamps each frame once, decides whether the host's
//! stack gets it, and lets each agent's [recorder](super::recorder) copy it.
//!
//! Agents of different releases meet here. A change to the [`Board`]'s layout needs a new [`VERSION`].

use std::io;
use std::net::IpAddr;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering;
use std::time::Duration;

use crosstap_packet::UdpTunnel;
use libc::{
    BPF_ADD, BPF_AND, BPF_B, BPF_H, BPF_JEQ, BPF_JGT, BPF_JSET, BPF_LSH, BPF_MUL, BPF_OR, BPF_RSH, BPF_W,
    BPF_XOR,
};

use super::bypass::Tallies;
use super::measure::{ERSPAN_I_OR_II, ERSPAN_III, FRAGMENT_BITS, be16, load_bounds};
use crate::live::bpf::Operand::{In, Number};
use crate::live::bpf::{
    ARGUMENTS, BPF_DW, BPF_JNE, FRAME, Label, Map, PKT_TYPE, Program, RESULT, Register, helper,
};
use crate::live::mapping::Mapping;

pub const VERSION: u8 = 5;
/// So many agents can capture one port.
pub const SEATS: u32 = 4;
/// For how long at a time the gate is told to drop.
pub const LEASE: Duration = Duration::from_secs(2);

// Places on the board.
const ADDRESS: i16 = 0;
const DROP_UNTIL: i16 = 8;
const ENDS_ERSPAN: i16 = 16;
/// A bit for each seat that may have a recorder.
const SEATED: i16 = 24;
/// A table has so many rows. What does not fit is unknown to the gate, and its tunnels pass.
const ROWS: i16 = 8;
/// By IP version: a table of the tunnel ends' prefixes, each of which is an address and then its mask.
const ENDS: [usize; 2] = [64, 128];
/// By IP version: tables of the host's addresses, which are spread over them by [`host_table`].
const HOSTS: [usize; 2] = [384, 384 + HOST_TABLES * ROWS as usize * 4];
const HOST_TABLES: usize = 256;
const HOST_FACTOR: i32 = 0x61c8_8647;
/// Behind them lies a byte for each UDP port, which is set if mirrors may be sent there.
const DESKS: usize = HOSTS[1] + HOST_TABLES * ROWS as usize * 16;

/// What belongs to one CPU lies this far from the next one's, since processors fetch cache lines in pairs.
pub const CPU_BYTES: usize = 128;

// Places on a CPU's desk, where the gate leaves what it knows of the present frame.
const BUSY: i16 = 0;
pub const STAMP: i16 = 8;
pub const NOTES: i16 = 16;
/// The hash for which a socket is being looked for.
const ASKED: i16 = 24;
/// How many frames the gate has passed, and how many have reached the stack.
const PASSED: i16 = 32;
const ARRIVED: i16 = 40;
/// The frame's destination address, if it had to be fetched.
const FETCHED: i16 = 48;
/// Eight hashes for which there was none.
const SILENCES: i16 = 64;

/// Where the programs keep the desk's address.
pub const DESK: Register = Register(7);

// Bits of the notes. With `PASSES` they make the verdict: `XDP_DROP` is 1, and `XDP_PASS` 2.
pub const PASSES: u16 = 1;
pub const IS_HOSTS: u16 = 2;

/// The memory that the gate shares with the agents.
pub struct Board {
    pub map: Map,
    /// The recorders, by seat.
    pub recorders: Map,
    memory: Mapping,
    pub cpus: usize,
}

impl Board {
    pub fn new(cpus: usize) -> io::Result<Board> {
        Board::of(Map::array(Board::bytes(cpus), 1)?, Map::programs(SEATS as usize)?, cpus)
    }

    /// The one that has these maps.
    pub fn of(map: Map, recorders: Map, cpus: usize) -> io::Result<Board> {
        Ok(Board { memory: map.mapped(Board::bytes(cpus))?, map, recorders, cpus })
    }

    fn mirror_ports(cpus: usize) -> usize {
        DESKS + cpus.next_power_of_two() * CPU_BYTES
    }

    fn bytes(cpus: usize) -> usize {
        Board::mirror_ports(cpus) + (1 << 16)
    }

    fn set(&self, at: i16, word: u64) {
        self.memory.word(at as usize).store(word, Ordering::Release);
    }

    /// The seats that may have a recorder.
    pub fn seated(&self) -> impl Iterator<Item = u32> {
        let bits = self.memory.word(SEATED as usize).load(Ordering::Relaxed);
        (0..SEATS).filter(move |seat| bits & 1 << seat != 0)
    }

    /// Only the holder of the seat's name may call this.
    pub fn put_recorder(&self, seat: u32, recorder: &OwnedFd) -> io::Result<()> {
        self.memory.word(SEATED as usize).fetch_or(1 << seat, Ordering::SeqCst);
        self.recorders.put_program(seat, recorder)
    }

    /// The same holds here.
    pub fn remove_recorder(&self, seat: u32) {
        if self.memory.word(SEATED as usize).fetch_and(!(1 << seat), Ordering::SeqCst) & 1 << seat != 0 {
            // Its agent may have been killed before it had put it there.
            _ = self.recorders.remove_program(seat);
        }
    }

    /// Says which frames are the host's. ERSPAN between this process's tunnel ends is a mirror's, unless the host
    /// `takes_erspan` itself.
    pub fn set_host(&self, [a, b, c, d, e, f]: [u8; 6], addresses: &[IpAddr], takes_erspan: bool) {
        self.set(ADDRESS, u64::from_ne_bytes([a, b, c, d, e, f, 0, 0]));
        self.set(ENDS_ERSPAN, takes_erspan.into());
        let ends = crosstap_packet::tunnel_ends().unwrap_or_default();
        let (mut prefixes, mut hosts) =
            ([Vec::new(), Vec::new()], [(); 2].map(|()| vec![vec![]; HOST_TABLES]));
        for address in ends.iter().flat_map(|end| [end.network(), end.netmask()]) {
            prefixes[usize::from(address.is_ipv6())].extend(octets(address));
        }
        for &address in addresses.iter().filter(|&address| ends.iter().any(|end| end.contains(address))) {
            let bytes = octets(address);
            hosts[usize::from(address.is_ipv6())][host_table(&bytes)].extend(bytes);
        }
        for (version, each) in [4, 16].into_iter().enumerate() {
            // The unused prefixes hold no address.
            self.set_table(ENDS[version], &prefixes[version], &[vec![0xff; each], vec![0; each]].concat());
            for (start, rows) in (HOSTS[version]..).step_by(ROWS as usize * each).zip(&hosts[version]) {
                self.set_table(start, rows, &vec![0; each]);
            }
        }
    }

    /// What `rows` leave of it gets the `spare` row.
    fn set_table(&self, start: usize, rows: &[u8], spare: &[u8]) {
        let bytes = [rows, &spare.repeat(ROWS as usize)].concat();
        for (at, &word) in (start..).step_by(8).zip(bytes[..spare.len() * ROWS as usize].as_chunks().0) {
            self.memory.word(at).store(u64::from_ne_bytes(word), Ordering::Release);
        }
    }

    /// Adds the ports of the tunnels that this process would read, and in which mirrors are sent.
    pub fn add_mirror_ports(&self) {
        use UdpTunnel::*;
        for port in 0..=u16::MAX {
            if matches!(UdpTunnel::on(0, port), Some(Vxlan | Geneve | Gre | Tzsp | JuniperMirror)) {
                let (at, mut bytes) = (Board::mirror_ports(self.cpus) + usize::from(port), [0; 8]);
                bytes[at % 8] = 1;
                self.memory.word(at & !7).fetch_or(u64::from_ne_bytes(bytes), Ordering::Relaxed);
            }
        }
    }

    /// Frames that are not the host's end at the gate until this time, by the stamps' clock. Later ones pass.
    pub fn drop_until(&self, time_ns: u64) {
        self.set(DROP_UNTIL, time_ns);
    }

    /// The filter of a packet socket that keeps nothing, and counts the frames that reach the port's stack.
    pub fn tally(&self) -> Program {
        /// In a `struct __sk_buff`: how many frames GRO has merged, or zero.
        const GSO_SEGS: i16 = 164;
        let ([frames, ..], mut program) = (ARGUMENTS, Program::default());
        program.set(FRAME, In(ARGUMENTS[0])).load(BPF_W, RESULT, (FRAME, PKT_TYPE));
        program.unless((RESULT, BPF_JEQ, Number(libc::PACKET_OUTGOING.into())), |program| {
            self.find_desk(program);
            program.load(BPF_W, frames, (FRAME, GSO_SEGS));
            program.unless((frames, BPF_JNE, Number(0)), |program| program.set(frames, Number(1)));
            program.count((DESK, ARRIVED), In(frames))
        });
        program.exit(Number(0));
        program
    }

    /// How many frames have reached the stack, and how many the gate has passed.
    pub fn tallies(&self) -> Tallies {
        // A frame is counted as passed before it arrives.
        let [arrived, passed] =
            [ARRIVED, PASSED].map(|at| (0..self.cpus).map(|cpu| self.read_desk(cpu, at)).sum());
        Tallies { arrived, passed }
    }

    fn read_desk(&self, cpu: usize, at: i16) -> u64 {
        self.memory.word(DESKS + cpu * CPU_BYTES + at as usize).load(Ordering::Acquire)
    }

    /// If a CPU is at work on a frame, a time that is no later than that frame's stamp. Otherwise it has recorded or
    /// counted all that it has stamped: it says that it is busy before it reads the clock.
    pub fn busy_since(&self, cpu: usize) -> Option<u64> {
        (self.read_desk(cpu, BUSY) != 0).then(|| self.read_desk(cpu, STAMP))
    }

    /// Points [`DESK`] to this CPU's.
    fn find_desk(&self, program: &mut Program) {
        self.point_to_desk(self.find_cpu(program), RESULT);
    }

    /// Leaves in [`RESULT`] how far what belongs to this CPU is from the first one's.
    pub fn find_cpu<'a>(&self, program: &'a mut Program) -> &'a mut Program {
        let mask = self.cpus.next_power_of_two() as i32 - 1;
        program.call(helper::GET_SMP_PROCESSOR_ID).compute(BPF_AND, RESULT, Number(mask));
        program.compute(BPF_LSH, RESULT, Number(CPU_BYTES.ilog2() as i32))
    }

    pub fn point_to_desk(&self, program: &mut Program, cpu: Register) {
        program.set_address(DESK, &self.map, DESKS).compute(BPF_ADD, DESK, In(cpu));
    }

    /// Goes on in the first recorder from this seat on. If there is none, it ends the frame's turn.
    pub fn hand_on(&self, program: &mut Program, first_seat: u32) {
        let [first, second, third, ..] = ARGUMENTS;
        let load_seated = |program: &mut Program| {
            program.set_address(first, &self.map, 0).load(BPF_DW, first, (first, SEATED));
        };
        let try_seats = |program: &mut Program| {
            for seat in first_seat..SEATS {
                load_seated(program);
                program.compute(BPF_AND, first, Number(1 << seat));
                program.unless((first, BPF_JEQ, Number(0)), |program| {
                    program.set(first, In(FRAME)).set_map(second, &self.recorders);
                    program.set(third, Number(seat as i32)).call(helper::TAIL_CALL)
                });
            }
        };
        if first_seat == 0 {
            try_seats(program);
        } else {
            load_seated(program);
            program.rarely((first, BPF_JGT, Number((1 << first_seat) - 1)), |program| {
                try_seats(program);
                program
            });
        }
        program.load(BPF_H, first, (DESK, NOTES)).compute(BPF_AND, first, Number(PASSES.into()));
        program.set(second, Number(0)).publish((DESK, BUSY), second);
        program.compute(BPF_ADD, first, Number(1)).exit(In(first));
    }

    pub fn gate(&self) -> Program {
        self.gate_for(libc::ETH_HLEN)
    }

    /// It reads a frame's first buffer only if that has so many bytes.
    fn gate_for(&self, least_bytes: i32) -> Program {
        let ([data, end, word, other, _], board) = (ARGUMENTS, Register(8));
        let mut program = Program::default();
        let [hosts, hosts_own, strangers, passes, decided, in_pieces] = program.labels();
        let note = |program: &mut Program, notes: u16, or_else| {
            program.load(BPF_DW, word, (DESK, STAMP)).load(BPF_DW, other, (board, DROP_UNTIL));
            program.jump_if((word, BPF_JGT, In(other)), or_else).store(
                BPF_H,
                (DESK, NOTES),
                Number(notes.into()),
            );
        };
        let judge = |program: &mut Program, address: (Register, i16), hosts| {
            program.load(BPF_B, word, address).jump_if((word, BPF_JSET, Number(1)), strangers);
            jump_if_equal(program, [address, (board, ADDRESS)], (&[BPF_W, BPF_H], None), hosts);
            note(program, 0, strangers);
        };
        self.find_desk(program.set(FRAME, In(ARGUMENTS[0])));
        program.store(BPF_DW, (DESK, BUSY), Number(1));
        program.call(helper::KTIME_GET_NS).store(BPF_DW, (DESK, STAMP), In(RESULT));

        program.set_address(board, &self.map, 0);
        load_bounds(&mut program, [data, end]).jump_if_short([data, end], least_bytes, in_pieces);
        judge(&mut program, (data, 0), hosts);
        self.hand_on(program.place(decided), 0);

        // With jumbo frames, mlx5 leaves the first buffer empty.
        program.aside(in_pieces, |program| {
            let [first, second, third, fourth, _] = ARGUMENTS;
            program.set(first, In(FRAME)).set(second, Number(0)).set_sum(third, DESK, FETCHED.into());
            program.set(fourth, Number(libc::ETH_ALEN)).call(helper::XDP_LOAD_BYTES);
            judge(program.jump_if((RESULT, BPF_JNE, Number(0)), strangers), (DESK, FETCHED), hosts_own);
            program.jump(decided)
        });

        program.place(strangers).store(BPF_H, (DESK, NOTES), Number(PASSES.into())).jump(passes);
        program.place(hosts_own).store(BPF_H, (DESK, NOTES), Number((PASSES | IS_HOSTS).into()));
        program.place(passes).count((DESK, PASSED), Number(1)).jump(decided);

        let ports = Board::mirror_ports(self.cpus) as i32;
        jump_unless_mirror(program.place(hosts), [data, end], (board, ports), hosts_own);
        note(&mut program, IS_HOSTS, hosts_own);
        program.jump(decided);
        program
    }
}

fn octets(address: IpAddr) -> Vec<u8> {
    match address {
        IpAddr::V4(address) => address.octets().into(),
        IpAddr::V6(address) => address.octets().into(),
    }
}

/// Which of the tables at [`HOSTS`] holds an address.
fn host_table(address: &[u8]) -> usize {
    let folded = address.as_chunks().0.iter().fold(0, |folded, &word| folded ^ u32::from_ne_bytes(word));
    ((u64::from(folded) * HOST_FACTOR as u64) >> 32) as usize % HOST_TABLES
}

/// Sets [`RESULT`] to how far the [`host_table`] of an address, of `each` bytes, lies from the first.
fn find_host_table(program: &mut Program, (data, at): (Register, i16), each: i16) -> &mut Program {
    let [_, _, word, ..] = ARGUMENTS;
    program.load(BPF_W, RESULT, (data, at));
    for at in (at + 4..at + each).step_by(4) {
        program.load(BPF_W, word, (data, at)).compute(BPF_XOR, RESULT, In(word));
    }
    program.compute(BPF_MUL, RESULT, Number(HOST_FACTOR)).compute(BPF_RSH, RESULT, Number(32));
    program.compute(BPF_AND, RESULT, Number(HOST_TABLES as i32 - 1));
    program.compute(BPF_LSH, RESULT, Number((ROWS * each).ilog2() as i32))
}

/// Compares the bytes at two places, in pieces of these widths. A mask for the first may lie so far behind the second.
fn jump_if_equal(
    program: &mut Program,
    [a, b]: [(Register, i16); 2],
    (widths, mask): (&[u32], Option<i16>),
    label: Label,
) {
    let ([_, _, word, other, differing], mut at) = (ARGUMENTS, 0);
    program.set(differing, Number(0));
    for &width in widths {
        program.load(width, word, (a.0, a.1 + at));
        if let Some(mask) = mask {
            program.load(width, other, (b.0, b.1 + mask + at)).compute(BPF_AND, word, In(other));
        }
        program.load(width, other, (b.0, b.1 + at));
        program.compute(BPF_XOR, word, In(other)).compute(BPF_OR, differing, In(word));
        at += if width == BPF_DW { 8 } else { 4 };
    }
    program.jump_if((differing, BPF_JEQ, Number(0)), label);
}

/// Goes on only for a mirror's tunnel from a named end to the host, where nothing listens for it.
fn jump_unless_mirror(
    program: &mut Program,
    [data, end]: [Register; 2],
    (board, ports): (Register, i32),
    other: Label,
) {
    const THIS_NAMESPACE: i32 = -1;
    let [first, second, word, fourth, fifth] = ARGUMENTS;
    let [mirror] = program.labels();
    program
        .load(BPF_H, word, (data, 12))
        .unless((word, BPF_JNE, be16(libc::ETH_P_8021Q as u16)), |program| {
            program.compute(BPF_ADD, data, Number(4))
        });
    for is_v6 in [false, true] {
        let (ether_type, protocol_at, addresses_at, widths) = match is_v6 {
            false => (libc::ETH_P_IP, 23, 26, &[BPF_W][..]),
            true => (libc::ETH_P_IPV6, 20, 22, &[BPF_DW; 2][..]),
        };
        let (each, [next_version, udp]) = (if is_v6 { 16 } else { 4 }, program.labels());
        let payload = addresses_at + 2 * each;
        program.jump_if_short([data, end], (payload + 4).into(), other);
        program.load(BPF_H, word, (data, 12)).jump_if((word, BPF_JNE, be16(ether_type as u16)), next_version);
        if !is_v6 {
            program.load(BPF_B, word, (data, 14)).jump_if((word, BPF_JNE, Number(0x45)), other);
            program.load(BPF_H, word, (data, 20)).jump_if((word, BPF_JSET, be16(FRAGMENT_BITS)), other);
        }
        // The destination is one of the host's addresses, and the source within one of the ends.
        find_host_table(program, (data, addresses_at + each), each).compute(BPF_ADD, RESULT, In(board));
        for (at, (base, table), row, mask) in
            [(each, (RESULT, HOSTS), each, None), (0, (board, ENDS), 2 * each, Some(each))]
        {
            let [found, further] = program.labels();
            let mut rows = (0..ROWS).map(|number| table[usize::from(is_v6)] as i16 + number * row);
            let mut try_rows = |program: &mut Program, count| {
                for known in rows.by_ref().take(count) {
                    jump_if_equal(program, [(data, addresses_at + at), (base, known)], (widths, mask), found);
                }
            };
            try_rows(program, 1);
            program.jump(further).place(found).aside(further, |program| {
                try_rows(program, usize::MAX);
                program.jump(other)
            });
        }
        program.load(BPF_B, word, (data, protocol_at));
        program.jump_if((word, BPF_JEQ, Number(libc::IPPROTO_UDP)), udp);
        program.jump_if((word, BPF_JNE, Number(libc::IPPROTO_GRE)), other);
        program.load(BPF_DW, word, (board, ENDS_ERSPAN)).jump_if((word, BPF_JNE, Number(0)), other);
        program.load(BPF_H, word, (data, payload + 2)).jump_if((word, BPF_JEQ, be16(ERSPAN_I_OR_II)), mirror);
        program.jump_if((word, BPF_JEQ, be16(ERSPAN_III)), mirror).jump(other);

        program.place(udp).load_be16(word, (data, payload + 2)).compute(BPF_AND, word, Number(0xffff));
        program.set_sum(fourth, board, ports).compute(BPF_ADD, fourth, In(word));
        program.load(BPF_B, word, (fourth, 0)).jump_if((word, BPF_JEQ, Number(0)), other);
        recall_silence(program, (data, addresses_at), each, mirror);
        // The addresses and ports lie in the frame as they do in a `struct bpf_sock_tuple`.
        program.set_sum(second, data, addresses_at.into()).set(first, In(FRAME));
        program
            .set(word, Number((2 * each + 4).into()))
            .set(fourth, Number(THIS_NAMESPACE))
            .set(fifth, Number(0));
        program.call(helper::SK_LOOKUP_UDP).jump_if((RESULT, BPF_JEQ, Number(0)), mirror);
        program.set(first, In(RESULT)).call(helper::SK_RELEASE).load(BPF_DW, word, (DESK, ASKED));
        find_silence(program, word, fourth).store(BPF_DW, (fourth, SILENCES), Number(0));
        program.jump(other).place(next_version);
    }
    program.jump(other).place(mirror);
}

/// Jumps if nothing listened for a datagram's addresses and destination port in the same millisecond, since looking for a
/// socket costs as much as all else. Otherwise it notes that nothing does, which the caller has to take back.
fn recall_silence(program: &mut Program, (data, addresses_at): (Register, i16), each: i16, known: Label) {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    let [_, _, hash, word, odd] = ARGUMENTS;
    program.set_wide(odd, ODD).load(BPF_DW, hash, (DESK, STAMP)).compute(BPF_RSH, hash, Number(20));
    let addresses = (addresses_at..addresses_at + 2 * each).step_by(4).map(|at| (BPF_W, at));
    for (width, at) in addresses.chain([(BPF_H, addresses_at + 2 * each + 2)]) {
        program.compute(BPF_MUL, hash, In(odd)).load(width, word, (data, at)).compute(
            BPF_XOR,
            hash,
            In(word),
        );
    }
    find_silence(program.compute(BPF_MUL, hash, In(odd)), hash, word).load(BPF_DW, RESULT, (word, SILENCES));
    program.jump_if((RESULT, BPF_JEQ, In(hash)), known);
    program.store(BPF_DW, (word, SILENCES), In(hash)).store(BPF_DW, (DESK, ASKED), In(hash));
}

/// Sets `place` so that the hash belongs at [`SILENCES`] from there.
fn find_silence(program: &mut Program, hash: Register, place: Register) -> &mut Program {
    program.set(RESULT, In(hash)).compute(BPF_RSH, RESULT, Number(58)).compute(BPF_AND, RESULT, Number(56));
    program.set(place, In(DESK)).compute(BPF_ADD, place, In(RESULT))
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use crosstap_testkit::{enter_namespace, ip};

    use super::*;
    use crate::live::bpf::attach_xdp;
    use crate::live::clock::stamp_clock_ns;

    /// A veth always has the headers in the first buffer, so this gate is told that it has not.
    #[test]
    fn a_frame_with_an_empty_first_buffer_gets_the_verdict_for_its_address() {
        if !enter_namespace() {
            return;
        }
        ip("link add name port index 77 type veth peer name wire; addr add 10.9.0.2/24 dev wire");
        ip(
            "link set port addrgenmode none; link set wire addrgenmode none; link set port up; link set wire up",
        );
        let board = Board::new(1).unwrap();
        board.set_host([2, 0, 0, 0, 0, 9], &[], false);
        board.drop_until(u64::MAX);
        let _attachment = attach_xdp(&board.gate_for(1000).load_as_xdp().unwrap(), 77).unwrap();
        let socket = UdpSocket::bind("10.9.0.2:0").unwrap();
        let notes = |address: &str| {
            ip(&format!("neigh replace 10.9.0.1 lladdr {address} dev wire"));
            let sent_ns = stamp_clock_ns();
            socket.send_to(&[0], "10.9.0.1:9").unwrap();
            while board.read_desk(0, STAMP) < sent_ns || board.busy_since(0).is_some() {
                assert!(stamp_clock_ns() < sent_ns + 60_000_000_000, "the frame has not come");
            }
            u16::from_ne_bytes(*board.read_desk(0, NOTES).to_ne_bytes().first_chunk().unwrap())
        };
        let addresses = ["02:00:00:00:00:08", "02:00:00:00:00:09", "01:00:5e:00:00:05"];
        assert_eq!(addresses.map(notes), [0, PASSES | IS_HOSTS, PASSES]);
    }
}
