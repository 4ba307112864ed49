import 'steadycast-player/react';

export const Camera = ({ token }: { token: string }) => (
  <steadycast-player relays="https://relay-1.example.com" camera="mast" token={token} max-layer={1} ref={(player) => player?.resume()} onframe={({ detail }) => detail.age.toFixed()} />
);

// @ts-expect-error: a camera's name is a string
export const Mistake = () => <steadycast-player camera={7} />;
