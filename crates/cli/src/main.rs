fn main() -> std::process::ExitCode {
    crosstap::main()
}
