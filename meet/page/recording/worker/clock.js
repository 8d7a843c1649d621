// Answers each message when a recording's next frame is due, so a busy page gets no backlog.

const FRAMES_A_SECOND = 15;

onmessage = () => setTimeout(() => postMessage(null), 1000 / FRAMES_A_SECOND);

export {};
