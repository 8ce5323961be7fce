mod correction;
mod steering;
mod traffic;
